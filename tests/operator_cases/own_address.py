"""A node announces a stable address though it has temporary ones and null routes, and dials no private one."""

from paths import Network, counted, rules  # isort: skip

from harness import about, check, passed, wait_for
from internet import Home, Server

first, private, bogons = Server(4, 6), Server(4, 6), Server(4, 6)
private.sh(f"""
echo 2 >/proc/sys/net/ipv6/conf/wan/use_tempaddr
echo 0 >/proc/sys/net/ipv6/conf/wan/accept_dad
ip address change 2001:db8::{private.number}/64 dev wan nodad mngtmpaddr
ip -6 address | grep -q temporary
""")
for host in first, bogons:
    host.sh("ip route add blackhole 192.0.2.0/24; ip route add blackhole 2001:db8::1/128")
# This one names its address behind the NAT, where nobody can reach it.
hidden = Home(by_hand="iifname wan udp dport 9300-9301 dnat ip to 192.168.1.2;")
builder = Server(4)
public = [builder, first, private, bogons]
for host in public:
    rules(host, "output", "ip daddr 192.168.0.0/16 counter drop")
    rules(host, "prerouting", f"ip saddr {hidden.public_ip} udp dport 9300 counter")
network = Network(builder, [first, private, bogons, hidden], {hidden: 'listen = "192.168.1.2:9300"'})
slots = network.run()

for node in network.nodes[:3]:
    expected = f"11.0.0.{node.host.number}:9300 and [2001:db8::{node.host.number}]:9300"
    started = next(line for line in node.log() if line["message"] == "started")
    check(started["udp"] == expected, f"{node.name} announces {expected}: {started['udp']}")
check(slots.within(8, network.nodes[:3]), "those three vote")
announced = about(network.nodes[3].port)["contact"]["address"]
check(announced == "192.168.1.2:9300", "control: one announces a private address")
wait_for("control: it has greeted every public host", lambda: all(counted(host)[-1] for host in public))
slots.next()
check(not any(dialled := [counted(host)[0] for host in public]), f"none of them sends to that address: {dialled}")
passed()
