"""A network of real processes on loopback."""

import json
import os
import sys
import time
from collections.abc import Callable

import chain_client
import usage
from case import Case
from harness import LARKSPURD, about, call, folder, free_port, output, start

SECRET = os.urandom(32)


class Unfenced(chain_client.Node):
    """The chain interface of 4bc85499."""

    def join(self, sets_and_slots: Callable[[], tuple[object, object]]) -> None:
        life, (sets, slots) = self.call("/chain/v1/status")["life"], sets_and_slots()
        self.call("/chain/v1/join", {"life": life, "validator_sets": sets, "slots": slots})

    def announce(self, slot: object) -> None:
        self.call("/chain/v1/slots", slot)


class Process:
    """A node, a builder or a gateway. `lines` are its settings beyond those that all have."""

    def __init__(self, case: Case, command: str, name: str, lines: str = "") -> None:
        self.command, self.name, self.port = command, name, free_port()
        self.key = output("keygen", f"{name}.key")
        self.api = (Unfenced if case.released else chain_client.Node)(f"http://127.0.0.1:{self.port}", SECRET)
        shared = ("grid", "blob_mib", "colluders_max", "slot_ms", "deadline_ms", "notice_ms")
        network = {key: getattr(case, key) for key in shared if getattr(case, key)}
        network |= {"committee": case.validators, "samples": 75, "member_down_mbit": case.node_mbit}
        (folder / f"{name}.toml").write_text(
            f'key_file = "{name}.key"\ndata_dir = "{name}.data"\nchain.jwt_secret_file = "jwt.hex"\n'
            f'http.listen = "127.0.0.1:{self.port}"\nlog.json = true\nnetwork.chain = "0x{"11" * 32}"\n'
            + "".join(f"network.{key} = {value}\n" for key, value in network.items())
            + lines
        )

    def start(self) -> "Process":
        if self.command == "gateway":
            output("begin-ledger", "--config", f"{self.name}.toml", "--first-slot", 0)
        self.child = start(self.name, self.command, "--config", f"{self.name}.toml", program=LARKSPURD)
        while not call(self.port, "/health")[0]:
            self.check_alive()
            time.sleep(0.02)
        return self

    def check_alive(self) -> None:
        if self.child.poll() is not None:
            sys.exit(f"{self.name} has exited: {(folder / f'{self.name}.log').read_text()[-600:]}")

    def usage(self) -> usage.Usage:
        used = usage.of_process(self.child.pid)
        for line in call(self.port, "/metrics")[1].decode().splitlines():
            if line.startswith(("larkspur_sent_bytes", "larkspur_received_bytes")):
                used[line.split("_")[1]] += float(line.split()[-1])
        return used

    def warnings(self) -> list[str]:
        """What it has warned of, without the numbers."""
        lines = [json.loads(it) for it in (folder / f"{self.name}.log").read_text().splitlines() if it[-1:] == "}"]
        messages = (it["message"][:120] for it in lines if it["level"].lower() in ("warn", "error"))
        return [f"{self.command}: {''.join(letter for letter in it if not letter.isdigit())}" for it in messages]


def peer_lines(number: int, mbit: int, boot: list[str]) -> str:
    return (
        f'validator = {number}\ndiscovery = {{ listen = "127.0.0.1:{free_port()}", boot = {json.dumps(boot)} }}\n'
        f'link = {{ listen = "127.0.0.1:{free_port()}", up_mbit = {mbit}, down_mbit = {mbit}, map_ports = false }}\n'
    )


class Network:
    """Starts all of a case's processes, and has them meet."""

    def __init__(self, case: Case) -> None:
        self.case, self.client_keys = case, [os.urandom(32).hex() for _ in range(case.clients)]
        os.umask(0o077)
        (folder / "jwt.hex").write_text(SECRET.hex())
        self.nodes = [self._node(0, [])]
        boot = [about(self.nodes[0].port)["record"]]
        self.nodes += [self._node(number, boot) for number in range(1, case.validators)]
        self.gateways = [self._gateway(name) for name in ("putter", "getter") if case.clients]
        lines = f"builder.gateways = {json.dumps([gateway.key for gateway in self.gateways])}\n"
        lines += peer_lines(case.validators, case.builder_mbit, boot)
        self.builder = Process(case, "builder", "builder", lines).start()
        version = 1 if case.released else chain_client.VERSION
        self.validators = chain_client.validator_set(0, [it.api for it in self.nodes], [self.builder.api], version)
        self.stakes = {number: round(1e9 / (number + 1) ** case.zipf) for number in range(case.validators)}
        for validator in self.validators["validators"] if case.zipf else []:
            validator["stake"] = str(self.stakes[int(validator["validator"])])
        for process in self.processes:
            process.api.join(lambda: ([self.validators], []))
        self._meet()

    @property
    def processes(self) -> list[Process]:
        return [self.builder, *self.nodes, *self.gateways]

    def _node(self, number: int, boot: list[str]) -> Process:
        lines = f"custody_s = {self.case.custody_s}\n{peer_lines(number, self.case.node_mbit, boot)}"
        return Process(self.case, "node", f"node{number}", lines).start()

    def _gateway(self, name: str) -> Process:
        for number, key in enumerate(self.client_keys):
            (folder / f"client{number}.key").write_text(key)
        clients = ", ".join(f'{{ name = "c{it}", key_file = "client{it}.key" }}' for it in range(self.case.clients))
        nodes = json.dumps([f"http://127.0.0.1:{node.port}" for node in self.nodes[:2]])
        lines = f'archive.location = "{name}.archive"\n'
        lines += f"gateway = {{ nodes = {nodes}, clients = [{clients}], read_mbit = {self.case.node_mbit} }}\n"
        return Process(self.case, "gateway", name, lines).start()

    def _meet(self) -> None:
        """Waits until all know each other, and then kills the dead: evenly by stake, and none of the first two."""
        for process in [self.builder, *self.nodes]:
            while len(json.loads(call(process.port, "/v1/peers")[1])) < len(self.nodes) - 1:
                process.check_alive()
                time.sleep(0.2)
        step = (len(self.nodes) - 2) / max(1, self.case.dead)
        for node in [self.nodes[-1 - int(place * step)] for place in range(self.case.dead)]:
            node.child.kill()
            self.nodes.remove(node)
