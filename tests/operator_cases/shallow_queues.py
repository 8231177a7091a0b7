"""Blobs pass a policer at the builder's rate with a bucket of 16 kB, and slower downlinks with queues of 16 kB.

A strand has 37 kB here, and nearly all of it must arrive.
"""

from paths import Network, one_by_one  # isort: skip

import by_hand
from harness import check, passed
from internet import INTERNET, Server

by_hand.GRID = 256
builder, *hosts = [one_by_one(Server(4)) for _ in range(4)]
INTERNET.sh("nft -f -", f"""
table netdev policer {{
  chain ingress {{
    type filter hook ingress device port{builder.number} priority 0
    udp sport 9300 meta length > 1000 limit rate over {100_000_000 // 8 // 1469}/second burst 10 packets drop
  }}
}}""")
for host in hosts:
    INTERNET.sh(f"tc qdisc add dev port{host.number} root tbf rate 50mbit burst 4kb limit 16kb")
network = Network(builder, hosts, {host: "up_mbit = 250\ndown_mbit = 250" for host in hosts})
slots = network.run()
check(slots.within(8, network.nodes), "all vote")
passed()
