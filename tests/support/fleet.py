"""A running network of real processes for a test to break: a builder, nodes, and their chain.

It is set up from the documents alone (`by_hand`), and driven by the example consensus client, which
runs slots in the background until the test ends.
"""

import json
import os
import shutil
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import by_hand
import chain_client
from harness import LARKSPURD, about, call, folder, metric, output, run, start, wait_for


class Member:
    """One process with its configuration, its folder and its end of the chain interface."""

    def __init__(self, name, port, command="node"):
        self.name, self.port, self.command = name, port, command
        self.data, self.process = folder / f"{name}.data", None
        self.archive = folder / f"{name}.archive"
        # Whether its first start as a gateway is to be preceded by the operator's `adopt-archive`.
        self.adopts_archive = True
        self.api = chain_client.Node(f"http://127.0.0.1:{port}", by_hand.secret)

    def add_config(self, text):
        """Appends tables to the configuration, for the next start."""
        with open(folder / f"{self.name}.toml", "a") as config:
            config.write(text)

    def adopt_archive(self):
        """Gives a gateway's archive its identity before the first start, as its operator would."""
        config = folder / f"{self.name}.toml"
        if self.adopts_archive and (self.command == "gateway" or b"enabled = true" in config.read_bytes()):
            self.adopts_archive = False
            run("adopt-archive", "--config", config.name)

    def start(self, **options):
        """Starts the process, and waits until it answers. The chain joins it at its next slot."""
        self.adopt_archive()
        self.process = start(self.name, self.command, "--config", f"{self.name}.toml", program=LARKSPURD, **options)
        while not self.health():
            if self.process.poll() is not None:
                raise RuntimeError(f"{self.name} has exited with status {self.process.returncode}")
            time.sleep(0.02)

    def kill(self, wipe=False):
        """Ends the process with SIGKILL. With `wipe` it loses its disk too."""
        self.process.kill()
        self.process.wait()
        if wipe:
            shutil.rmtree(self.data)

    def lose_fence(self) -> None:
        """Has its consensus client start again without its record."""
        self.api.fence = chain_client.Fence(folder / f"{os.urandom(8).hex()}.fence")

    def health(self):
        """The status of /health, or 0 if there is no answer."""
        return call(self.port, "/health")[0]

    def metric(self, name):
        return metric(self.port, name)

    def log(self):
        """Every line that all its lives have logged."""
        lines = (folder / f"{self.name}.log").read_text().splitlines()
        return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]

    def ask(self, path, body=None):
        """The status of a call to the chain interface, and its answer or error message."""
        try:
            return 200, self.api.call(path, body)
        except chain_client.Refused as refused:
            return refused.code, str(refused)


class Absent:
    """A validator that has a key and no process."""

    def __init__(self, number):
        self.number = number

    def identity(self):
        return {"validator": str(self.number), "key": output("keygen", f"absent{self.number}.key")}


class FaultyChain(chain_client.Chain):
    """The example client, except that it drops all that is meant for the clients in `unreachable`.

    Those in `forgetful` are told only of new decisions, as if the others were more than an hour old.
    """

    unreachable = forgetful = frozenset()

    def announce(self, member, slot):
        if member not in self.unreachable:
            super().announce(member, slot)

    def tell_decisions(self, member, slot):
        if member in self.forgetful and member not in self.unreachable:
            member.call("/chain/v1/decisions", self.decisions[slot])
        elif member not in self.unreachable:
            super().tell_decisions(member, slot)


class Fleet:
    """A builder and `size` nodes, of which the first `gateways` are gateways.

    All are ready, unless the validator set also has so many `absent` members, who never start.
    The first slot may be announced before they have found each other, and is then over by the time
    that they are ready. With `meet_first` the chain waits for them. `settings` are lines for the top of
    each node's configuration.
    """

    def __init__(self, size=24, gateways=1, custody_s=3600, absent=0, meet_first=False, settings=""):
        self.builder = Member("builder", by_hand.configure("builder", size, size, up_mbit=100), "builder")
        self.builder.start()
        boot, names = about(self.builder.port)["record"], [f"node{number}" for number in range(size)]
        ports = [by_hand.configure(name, n, size, boot, custody_s=custody_s) for n, name in enumerate(names)]
        self.nodes = list(map(Member, names, ports))
        for config in (folder / f"{name}.toml" for name in names):
            config.write_text(settings + config.read_text())
        self.gateways = self.nodes[:gateways]
        for gateway in self.gateways:
            gateway.add_config(f'\n[archive]\nlocation = "{gateway.archive.name}"\n')
            gateway.add_config("[gateway]\nenabled = true\nopen = true\n")
        each(Member.start, self.nodes)
        running = [node.api for node in self.nodes]
        self.chain = FaultyChain(self.builder.api, running, running + [Absent(size + 1 + n) for n in range(absent)])
        self.slots_run = 0
        if meet_first:
            self._wait_until_met()
        threading.Thread(target=self._run_chain, daemon=True).start()
        if not absent:
            self.wait_until_ready(self.nodes)
        self._wait_until_met()

    def _wait_until_met(self):
        wait_for("all know each other", lambda: all(it.metric("peers") >= len(self.nodes) - 1 for it in self.nodes))

    def _run_chain(self):
        try:
            while True:
                self.chain.run_slot()
                self.slots_run += 1
        except Exception:
            traceback.print_exc()
            os.kill(os.getpid(), 2)

    def wait_slots(self, count=1):
        """Returns just after the deadline of the `count`th slot to reach its deadline from now."""
        goal = self.slots_run + count
        while self.slots_run < goal:
            time.sleep(0.02)

    def sleep_until_next_start(self):
        """Returns at the start of the next slot."""
        time.sleep((self.chain.genesis - time.time()) % chain_client.SLOT_S)

    def join(self, members):
        """Joins restarted members to the chain now, and not at its next announcement."""
        each(lambda member: self.chain.join(member.api), members)

    def wait_until_ready(self, members):
        names = members[0].name + (f" and {len(members) - 1} more" if members[1:] else "")
        wait_for(f"ready: {names}", lambda: all(member.health() == 200 for member in members))

    def add_gateway(self, name, archive=None, more="", **options):
        """Starts a gateway that is not a validator, on a folder of its own unless `archive` names one."""
        location = archive or folder / f"{name}.archive"
        nodes, table = [node.port for node in self.nodes[:2]], f'location = "{location}"\n{more}'
        gateway = Member(name, by_hand.configure_gateway(name, len(self.nodes), nodes, table), "gateway")
        gateway.archive = location
        gateway.start(**options)
        self.chain.add(gateway.api)
        return gateway

    def put(self, payload):
        """Has the first gateway confirm `payload`, trying again if told to. Gives its commitment."""

        def confirmed():
            status, body = call(self.gateways[0].port, "/put", payload)
            return status == 200 and "0x" + body.hex()

        return wait_for(f"a payload of {len(payload)} bytes is confirmed", confirmed)


def lone_node(number, size, discovery=""):
    """A node, not yet started, that knows nobody except by these lines of its [discovery] table."""
    member = Member(f"node{number}", by_hand.configure(f"node{number}", number, size))
    config = folder / f"{member.name}.toml"
    config.write_text(config.read_text().replace("boot = []", discovery))
    return member


def each(action, members):
    """Does `action` for all `members` at once, and gives the results."""
    with ThreadPoolExecutor(len(members)) as pool:
        return list(pool.map(action, members))
