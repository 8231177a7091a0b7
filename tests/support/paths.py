"""A network of real processes on the test Internet, with the paths and firewalls of its hosts in the test's hands."""

import json
import re
import subprocess
from collections.abc import Sequence

from internet import INTERNET, Host, Namespace, Slots, Validator  # isort: skip

import by_hand
import chain_client
from fleet import each
from harness import about, call, need

need("nft")
# Slots are short, and have a second between them in which discovery runs.
by_hand.TIMING = "slot_ms = 6000\nnotice_ms = 2000"


def rules(namespace: Namespace, hook: str, *lines: str, table: str = "test") -> None:
    """Adds nftables rules at a `hook`, ahead of the reassembly of fragments."""
    body = "\n".join([f"type filter hook {hook} priority -450", *lines])
    namespace.sh("nft -f -", f"table inet {table} {{\nchain {hook} {{\n{body}\n}}\n}}")


def counted(namespace: Namespace, unit: str = "packets") -> list[int]:
    """The packets or the bytes that each counter among the `rules` of a namespace has seen."""
    listed = subprocess.check_output([*namespace.enter, "nft", "list table inet test"], text=True)
    return [int(count) for count in re.findall(rf"counter.*? {unit} (\d+)", listed)]


def one_by_one(host: Host) -> Host:
    """Has the packets of `host` cross its wire singly, as on a real one, and not as the kernel's runs."""
    host.sh("ip link set wan gso_max_segs 1")
    INTERNET.sh(f"ip link set port{host.number} gso_max_segs 1")
    return host


def finding(member: Validator, check: str, outcome: str) -> str:
    """The message of a running member's `check`, if it has this outcome."""
    findings = json.loads(call(member.port, "/v1/checks")[1])
    return next((it["message"] for it in findings if (it["check"], it["outcome"]) == (check, outcome)), "")


class Network:
    """A builder and a validator on each of `hosts`. The first validator is the boot node, and runs at once.

    `links` has the lines of the table [link] for some of the hosts.
    """

    def __init__(self, builder: Host, hosts: Sequence[Host], links: dict[Host, str] | None = None) -> None:
        lines, size = {builder: "up_mbit = 100", **(links or {})}, len(hosts)
        first = Validator("node0", hosts[0], size, link=lines.get(hosts[0], ""))
        first.start()
        boot = about(first.port)["record"]
        others = [Validator(f"node{n}", it, size, boot, lines.get(it, "")) for n, it in enumerate(hosts) if n]
        self.nodes = [first, *others]
        self.builder = Validator("builder", builder, size, boot, lines[builder], "builder")

    def run(self) -> Slots:
        """Starts the other members and the chain."""
        each(Validator.start, [self.builder, *self.nodes[1:]])
        return Slots(chain_client.Chain(self.builder.api, [node.api for node in self.nodes]))
