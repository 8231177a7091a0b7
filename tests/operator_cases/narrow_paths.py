"""Paths under 1,400 bytes, out of a builder and in to a validator, are named with their size. At 1,400 blobs pass."""

from paths import Network, finding, one_by_one, rules  # isort: skip

import by_hand
from harness import check, passed, wait_for
from internet import Server

by_hand.GRID = 64
builder, *hosts = [one_by_one(Server(4, 6)) for _ in range(5)]
for host in hosts:
    rules(host, "prerouting", f"ip saddr 11.0.0.{builder.number} meta length > 1300 drop")
rules(hosts[1], "prerouting", "iifname wan meta nfproto ipv6 meta length > 1280 drop")
network = Network(builder, hosts)
boot, tunnelled, sound, _ = network.nodes

status, found = network.builder.doctor()
outwards = f"from this machine to 11.0.0.{boot.host.number} carries packets of 1300 bytes at most, and blobs need 1380"
check(status == 1 and outwards in found["mtu"][1], "before any blob, the builder's doctor names its path")
check("to this machine" not in found["mtu"][1] and "2001:" not in found["mtu"][1], "in that direction and family only")

slots = network.run()
wait_for("the running builder does too", lambda: "1300 bytes at most" in finding(network.builder, "mtu", "failed"))
inwards = "to this machine carries packets of 1280 bytes at most, and blobs need 1400"
wait_for("a validator names its narrow way in by IPv6", lambda: inwards in finding(tunnelled, "mtu", "failed"))
wait_for("one whose own path is wide passes", lambda: "in and out" in finding(sound, "mtu", "passed"))
said = wait_for("the builder warns that its blobs keep failing", lambda: network.builder.warnings("delivery"))[0]
check("strands" in said and "0 said that they had their columns" in said, f"with what it has measured: {said}")

for host in hosts:
    host.sh("nft delete table inet test")
    # Fragments would be as long as the interface allows, so these are dropped too.
    rules(host, "prerouting", "iifname wan meta l4proto udp meta length > 1400 drop")
check(slots.within(8, network.nodes), "once the paths carry 1,400 bytes, all vote")
wait_for("and the builder says that its blobs pass", lambda: finding(network.builder, "delivery", "passed"))
wait_for("and its path is wide enough", lambda: finding(network.builder, "mtu", "passed"))
passed()
