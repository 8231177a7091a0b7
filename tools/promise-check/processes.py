"""A devnet and hand-run nodes on one machine, and what can be done to their processes."""

import argparse
import atexit
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

from record import fetch
from witnesses import configure

HERE = Path(__file__).resolve().parent


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


class HandRun:
    """A witness's process, and the things that can happen to it."""

    def __init__(self, larkspur, folder, gateway, secret):
        address, self.data = free_address(), folder / "data"
        self.url, self.record = f"http://{address}", None
        config = configure(larkspur, folder, gateway, address, secret, self.data)
        self.command, self.log = [larkspur, "node", "--config", config], open(folder / "log", "a")
        self.start()

    def start(self):
        self.process = subprocess.Popen(self.command, stderr=self.log)

    def restart(self, disk=None):
        """Kills it. It comes back with its own disk, or with what is in the folder `disk`, if anything."""
        began = self.record.now()
        self.process.kill()
        self.process.wait()
        if disk:
            shutil.rmtree(self.data)
            if disk.exists():
                shutil.copytree(disk, self.data)
        self.start()
        self.record.note("fault", target=self.url, what="restart", began=began, disk_lost=bool(disk))

    def restart_on_vote(self, client, disk=None):
        def strike():
            client.on_vote = lambda: None
            self.restart(disk)

        client.on_vote = strike

    def pause(self, for_s, meanwhile=lambda: None):
        began = self.record.now()
        self.process.send_signal(signal.SIGSTOP)
        meanwhile()
        time.sleep(for_s)
        self.process.send_signal(signal.SIGCONT)
        self.record.note("fault", target=self.url, what="pause", began=began)

    def start_a_twin(self):
        twin = self.data.with_name("twin.toml")
        twin.write_text(self.command[-1].read_text().replace(self.url[7:], free_address()))
        try:
            refused = subprocess.run([*self.command[:-1], twin], capture_output=True, timeout=10).returncode != 0
        except subprocess.TimeoutExpired:
            refused = False
        self.record.expect("operator", "a second process on one folder is refused", refused, [True])

    def start_with_a_wrong_key(self):
        """With a folder and a port of its own, so that the key is the only reason to refuse."""
        wrong, text = self.data.with_name("wrong.toml"), self.command[-1].read_text()
        text = text.replace(self.url[7:], free_address()).replace(str(self.data), f"{self.data}-wrong")
        wrong.write_text("no_such_key = 1\n" + text)
        try:
            done = subprocess.run([*self.command[:-1], wrong], capture_output=True, timeout=10)
            answer = [done.returncode, b"no_such_key" in done.stderr]
        except subprocess.TimeoutExpired:
            answer = "it started"
        self.record.expect("operator", "an unknown key is refused by name", answer, [[2, True]])

    def custody(self):
        try:
            return {it.name: it.read_bytes() for it in custody_files(self.data)}
        except FileNotFoundError:
            return {}  # It has just been wiped.

    def expect_back(self, custody, until_s):
        def missing():
            return sorted(name for name, _ in custody.items() - self.custody().items())

        while missing() and self.record.now() < until_s:
            time.sleep(1)
        self.record.expect("repair", f"which of {len(custody)} lost files are still missing", missing(), [[]])

    def stop(self):
        self.process.terminate()
        self.record.expect("operator", "the exit status after SIGTERM", self.process.wait(30), [0])


def custody_files(folder):
    return [it for it in folder.iterdir() if it.suffix in (".columns", ".rows") and it.stat().st_size]


def rot(folder):
    """Flips a bit in every kilobyte of a node's custody, behind its back."""
    for path in custody_files(folder):
        with open(path, "r+b") as file:
            data = bytearray(file.read())
            data[1000::1000] = bytes(it ^ 1 for it in data[1000::1000])
            file.seek(0)
            file.write(data)


def start_chain_source(larkspur, folder, gateway):
    """A node that only follows the devnet's chain, so that hitting a gateway delays no announcement."""
    port = free_address().split(":")[1]
    folder.mkdir()
    for command in ["keygen"], ["join", "--node", gateway, "--http-port", port]:
        subprocess.run([larkspur, *command], cwd=folder, check=True, stdout=subprocess.DEVNULL)
    process = subprocess.Popen([larkspur, "node"], cwd=folder, stderr=open(folder / "log", "w"))
    atexit.register(process.kill)
    return f"http://127.0.0.1:{port}"


def kill(record, target, pid, for_s=None):
    """Kills one of the devnet's processes, or freezes it for a while."""
    began = record.now()
    os.kill(pid, signal.SIGSTOP if for_s else signal.SIGKILL)
    if for_s:
        time.sleep(for_s)
        os.kill(pid, signal.SIGCONT)
    record.note("fault", target=target, what="pause" if for_s else "kill", began=began)


def kill_gateway(record, out, gateway, for_s=None):
    kill(record, gateway, int((out / "run/gateway.pid").read_text()), for_s)


def kill_builder(record, out):
    kill(record, "builder", json.loads((out / "run/devnet.json").read_text())["pids"]["builder 0"])


def check(exercise, description, scenario, out):
    """Starts a devnet and three witnesses, exercises them, and returns the judge's exit status."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--larkspur", default=HERE.parents[1] / "target/release/larkspur", metavar="BINARY",
                        type=os.path.abspath)
    parser.add_argument("--scenario", default=HERE / scenario, metavar="FILE")
    parser.add_argument("--out", default=Path(out), type=Path, metavar="DIR")
    parser.add_argument("--seed", default=8, type=int)
    options = parser.parse_args()

    out, address, nodes = options.out.resolve(), free_address(), []
    if (out / "jwt.hex").exists():
        shutil.rmtree(out)  # An earlier run of this command.
    out.mkdir(parents=True, exist_ok=True)
    (out / "jwt.hex").write_text(os.urandom(32).hex())
    command = [options.larkspur, "devnet", options.scenario, "--slots", "0", "--gateway", address,
               "--seed", str(options.seed), "--out", out / "run"]
    devnet = subprocess.Popen(command, stdout=open(out / "devnet.log", "w"), stderr=subprocess.STDOUT)
    try:
        gateway = f"http://{address}"
        fetch(gateway, "/v1/node")
        nodes += [HandRun(options.larkspur, out / f"witness-{name}", gateway, out / "jwt.hex") for name in "abc"]
        exercise(options, out, gateway, nodes)
    finally:
        for node in nodes:
            node.process.kill()
        devnet.send_signal(signal.SIGINT)
        devnet.wait()
    return subprocess.call([HERE / "judge", "--record", out / "record.jsonl", "--summary", out / "run", out / "run"])
