"""On a network with only IPv6, a builder counts against its link the bytes that really leave, headers included."""

from paths import Network, counted, one_by_one, rules  # isort: skip

from harness import check, passed, wait_for
from internet import Server

builder, hosts = one_by_one(Server(6)), [Server(6) for _ in range(3)]
for host in hosts:
    rules(host, "prerouting", f"ip6 saddr 2001:db8::{builder.number} udp dport 9300 counter")
network = Network(builder, hosts)
slots = network.run()
check(slots.within(8, network.nodes), "all vote")


def agrees() -> bool:
    own, seen = network.builder.metric("sent_bytes_total"), sum(counted(host, "bytes")[0] for host in hosts)
    # The headers of IPv4 would make it over 1% less.
    return abs(seen - own) <= 0.004 * seen


wait_for("the builder's count is what its peers' hosts have received", agrees, 30)
passed()
