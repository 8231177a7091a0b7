#!/usr/bin/env python3
"""Builds the example chain, and runs it on loopback with a Larkspur node beside each validator.

    examples/bft-chain/testnet.py [--validators N] [--folder DIR] [--port P] [--staked]
"""

import argparse
import contextlib
import fcntl
import http.client
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

HERE = Path(__file__).resolve().parent
GRID = 128
# How long after the processes start slot 1 does: its 8 s of notice, and time to find peers.
FIRST_SLOT_AFTER_S = 14
BUILDERS_FROM = 1000
# Clear of 3100 to 3102, which a devnet and those who join it use.
FIRST_PORT = 3200
# The committee of a chain with stakes, and the rest of its rules.
SEATS = 400
PROOF_OF_STAKE = {"timing": {"slot_ms": 6000, "deadline_ms": 3000}, "epoch_slots": 4, "builder_bond": "1000"}


def build(package, *options):
    """Builds the package in a folder with Cargo, and gives the path of its program."""
    command = ["cargo", "build", "--locked", "--message-format=json-render-diagnostics", *options]
    messages = subprocess.run(command, cwd=package, check=True, stdout=subprocess.PIPE).stdout
    return [it["executable"] for it in map(json.loads, messages.splitlines()) if it.get("executable")][-1]


class Member:
    """One operator: a Larkspur process, and the chain's process beside it. They share a folder."""

    def __init__(self, net, role, number, up_mbit, original=None):
        """It is a second process with the key of `original`, if that is given."""
        self.net, self.role, self.number, self.up_mbit = net, role, number, up_mbit
        self.folder, self.processes = net.folder / f"{role}{number}{'-second' if original else ''}", []
        self.port, self.link, self.discovery, self.consensus = (net.new_port() for _ in range(4))
        self.dialled_at = self.consensus
        self.node_url = f"http://127.0.0.1:{self.port}"
        self.folder.mkdir(parents=True)
        self.identity = original.identity if original else {"validator": str(number), "key": self.keygen("node.key")}
        if original:
            shutil.copy(original.folder / "node.key", self.folder)
        # Its Larkspur process's key, and more lines for that process's configuration.
        self.key_file, self.settings = "node.key", ""
        self.block_data = self.folder / "block-data"
        if role == "builder":
            self.block_data.mkdir()
        (self.folder / "jwt.hex").touch(0o600)
        (self.folder / "jwt.hex").write_text(os.urandom(32).hex())

    def keygen(self, file):
        return subprocess.check_output([self.net.larkspur, "keygen", file], cwd=self.folder, text=True).strip()

    def use_network_key(self):
        """Keeps the validator's key from its node. The chain's process then signs the votes."""
        self.key_file = "network.key"
        self.identity["network_key"] = self.keygen(self.key_file)
        self.settings += f'validator_key = "{self.identity["key"]}"\n'

    def start_larkspur(self):
        timing = "".join(f", {key} = {ms}" for key, ms in self.net.rules.get("timing", {}).items())
        (self.folder / "node.toml").write_text(f"""
key_file = "{self.key_file}"
{self.settings}
validator = {self.number}
data_dir = "data/larkspur"
# Every vote waits for the whole blob, so a member that has begun to stream one must not stop at a count.
confirm = "always"
network = {{ chain = "{self.net.chain}", grid = {GRID}, committee = {self.net.committee}, \
samples = 75, colluders_max = 0.33{timing} }}
chain.jwt_secret_file = "jwt.hex"
link = {{ listen = "127.0.0.1:{self.link}", up_mbit = {self.up_mbit}, down_mbit = 1000 }}
discovery = {{ listen = "127.0.0.1:{self.discovery}", boot = {json.dumps(self.net.boot)} }}
http.listen = "127.0.0.1:{self.port}"
gateway.open = true
gateway.enabled = {json.dumps(self.role == "node")}
""")
        if self.role == "node" and not (self.folder / "archive").exists():
            subprocess.check_output([self.net.larkspur, "adopt-archive"], cwd=self.folder, stderr=subprocess.STDOUT)
        self._spawn("larkspur", self.net.larkspur, self.role, "--config", "node.toml")

    def start_chain(self, shared=".."):
        """`shared` is the folder that has the genesis and the wanted validators."""
        peers = [f"127.0.0.1:{member.dialled_at}" for member in self.net.members]
        self._spawn(
            "chain", self.net.program, "--genesis", f"{shared}/genesis.json", "--validator", self.number,
            "--key", "node.key", "--node", self.node_url, "--jwt-secret", "jwt.hex",
            "--data", "data/chain", "--wanted-validators", f"{shared}/wanted-validators.json",
            "--listen", f"127.0.0.1:{self.consensus}", "--peers", *peers, *self.net.chain_options,
            *(["--block-data", self.block_data.name] if self.role == "builder" else []),
        )

    def kill(self, wipe=False):
        """Ends both processes with SIGKILL. With `wipe`, only keys and configuration are left."""
        while self.processes:
            self.processes[-1].kill()
            self.processes.pop().wait()
        if wipe:
            shutil.rmtree(self.folder / "data")
            (self.folder / "chain.out").unlink()

    def blocks(self):
        """The final blocks that its chain process has printed."""
        return [json.loads(line) for line in (self.folder / "chain.out").read_text().split("\n")[:-1]]

    def record(self):
        """Waits for its Larkspur process to answer, and gives its boot address.

        Another process may have the port, so only an answer with this member's key counts.
        """
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while True:
            self.exit_if_failed()
            with contextlib.suppress(OSError, ValueError, http.client.HTTPException):
                about = json.load(direct.open(f"http://127.0.0.1:{self.port}/v1/node", timeout=1))
                if about.get("key") == self.identity["key"]:
                    return about["record"]
            time.sleep(0.05)

    def exit_if_failed(self):
        """Ends the script, with the process's last words, if one of its processes has failed."""
        for name, process in zip(["larkspur", "chain"], self.processes):
            # A negative status is a signal: the user may kill a member to see what happens.
            if (process.poll() or 0) > 0:
                last_words = (self.folder / f"{name}.log").read_text().splitlines()[-3:]
                sys.exit("\n".join([f"the {name} process in {self.folder} has failed:", *last_words]))

    def _spawn(self, name, *command):
        with open(self.folder / f"{name}.out", "a") as out, open(self.folder / f"{name}.log", "a") as log:
            self.processes.append(subprocess.Popen(list(map(str, command)), cwd=self.folder, stdout=out, stderr=log))


class Testnet:
    """The members of one chain. Leaving its `with` block kills them all."""

    def __init__(self, folder, new_port, committee, **rules):
        """`rules` are further fields of the genesis."""
        self.rules, self.chain_options = rules, []
        self.larkspur = os.environ.get("LARKSPUR") or build(HERE.parents[1], "--release")
        self.larkspur, self.program = os.path.abspath(self.larkspur), build(HERE)
        self.folder, self.new_port, self.committee = folder, new_port, committee
        self.chain, self.members, self.boot = "0x" + os.urandom(32).hex(), [], []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for member in self.members:
            member.kill()

    def add(self, role, number, up_mbit=1000, original=None):
        self.members.append(Member(self, role, number, up_mbit, original))
        return self.members[-1]

    def add_standby(self, builder):
        """Adds a second process of `builder`, which gets its turns after one that it leaves empty."""
        standby = self.add("builder", builder.number, original=builder)
        self.rules.setdefault("standbys", {})[builder.number] = f"127.0.0.1:{standby.link}"
        return standby

    def start(self, validators, builders):
        """Writes the genesis, and starts all members. `builders` take their turns in that order."""
        for member in self.members:
            member.start_larkspur()
            self.boot.append(member.record())
        genesis = {
            "chain": self.chain,
            "committee": self.committee,
            "start_unix_us": str(int(time.time() + FIRST_SLOT_AFTER_S) * 1_000_000),
            "validators": [member.identity for member in validators],
            "builders": [{**it.identity, "address": f"127.0.0.1:{it.link}"} for it in builders],
            "grid": GRID,
            "version": 2,
            **self.rules,
        }
        (self.folder / "genesis.json").write_text(json.dumps(genesis, indent=2))
        self.want(validators)
        for member in self.members:
            member.start_chain()

    def want(self, validators):
        """Has every operator endorse these validators. On a real chain each has its own file."""
        draft = self.folder / "wanted-validators.draft"
        draft.write_text(json.dumps([member.identity for member in validators], indent=2))
        draft.replace(draft.with_suffix(".json"))


def describe(block):
    blob = "no blob"
    if block["header"]:
        blob = f"blob {block['header'][:12]}.. on the votes of {', '.join(block['voters'])}"
    line = f"block {block['height']} by validator {block['author']}: {blob}"
    if change := block["next_validators"]:
        numbers = ", ".join(member["validator"] for member in change["validators"])
        line += f"; from slot {change['first_slot']} the validators are {numbers}"
    if bonds := block["bonds"]:
        line += f"; a builder is slashed, and the bonds are {bonds}"
    return line


@contextlib.contextmanager
def fresh(folder):
    """Empties `folder` of any earlier run, however that ended, and keeps other runs out of it."""
    marker = folder / "testnet.lock"
    if not marker.exists() and any(folder.glob("*")):
        sys.exit(f"{folder} has files that are not a testnet's; remove it, or choose another --folder")
    folder.mkdir(parents=True, exist_ok=True)
    with open(marker, "w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            sys.exit(f"a testnet is running in {folder}; choose another --folder and --port")
        for path in set(folder.iterdir()) - {marker}:
            (shutil.rmtree if path.is_dir() else os.remove)(path)
        yield folder


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--validators", type=int, default=5, metavar="N")
    parser.add_argument("--folder", type=Path, default=Path("runs/bft-chain"), metavar="DIR")
    parser.add_argument("--port", type=int, default=FIRST_PORT, metavar="P", help="the first port, a gateway's")
    parser.add_argument("--staked", action="store_true", help="uneven stakes, network keys and 6 s slots")
    options = parser.parse_args()
    # The members would otherwise outlive this script, and keep their ports.
    for stop in signal.SIGTERM, signal.SIGHUP:
        signal.signal(stop, signal.default_int_handler)
    ports = itertools.count(options.port)
    committee, rules = (SEATS, PROOF_OF_STAKE) if options.staked else (options.validators, {})
    with fresh(options.folder) as folder, Testnet(folder, ports.__next__, committee, **rules) as net:
        validators = [net.add("node", number) for number in range(options.validators)]
        for validator in validators if options.staked else []:
            validator.identity["stake"] = str(6000 // (validator.number + 3))
            validator.use_network_key()
        builder = net.add("builder", BUILDERS_FROM)
        net.start(validators, [builder])
        print(f"a gateway is on http://127.0.0.1:{options.port}, and the logs are in {options.folder}", flush=True)
        shown = 0
        while True:
            for block in builder.blocks()[shown:]:
                print(describe(block), flush=True)
                shown += 1
            for member in net.members:
                member.exit_if_failed()
            time.sleep(0.1)


if __name__ == "__main__":
    try:
        main()
    except KeyboardInterrupt:
        pass
