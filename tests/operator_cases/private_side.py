"""Public hosts reach a listed boot node over a private network, which drops packets from foreign addresses."""

import json

from paths import Network  # isort: skip

from harness import check, folder, passed, wait_for
from internet import INTERNET, Host, Server

builder, first, second, inside = Server(4), Server(4), Server(4), Host()
INTERNET.sh("""
ip link add name lan up type bridge
ip address add 10.5.0.1/24 dev lan
echo 1 >/proc/sys/net/ipv4/ip_forward
nft add table ip nat
nft 'add chain ip nat out { type nat hook postrouting priority 100; oifname net ip saddr 10.5.0.0/24 masquerade; }'
""")
for host in builder, first, second, inside:
    INTERNET.wire(f"lan{host.number}", host, "lan")
    INTERNET.sh(f"ip link set lan{host.number} master lan")
    host.sh(f"ip address add 10.5.0.{host.number}/24 dev lan")
    hook = f"type filter hook ingress device lan{host.number} priority 0"
    only_own = f"chain guard {{ {hook}; ip saddr != 10.5.0.{host.number} drop; }}"
    INTERNET.sh("nft -f -", f"table netdev host{host.number} {{\n{only_own}\n}}")
inside.sh("ip route add default via 10.5.0.1")

address = f"10.5.0.{inside.number}:9300"
(folder / "listed.json").write_text(json.dumps([{"validator": str(inside.number), "address": address}]))
network = Network(builder, [inside, first, second], {inside: f'listen = "{address}"'})
members = [network.builder, *network.nodes]
for member in network.builder, *network.nodes[1:]:
    member.add_config('peers_file = "listed.json"\n')
slots = network.run()
wait_for("the boot node introduces everybody", lambda: all(member.metric("peers") == 3 for member in members))
check(slots.within(8, network.nodes), "all vote")
passed()
