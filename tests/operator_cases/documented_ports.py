"""Every host's firewall keeps no state, and passes UDP only to and from its own ports 9300 and 9301. That is enough."""

from paths import Network, counted, rules  # isort: skip

from harness import check, passed, wait_for
from internet import Server

builder, *hosts = [Server(4) for _ in range(4)]
for host in builder, *hosts:
    rules(host, "output", "oifname wan udp sport != 9300-9301 counter drop")
    rules(host, "input", "iifname wan udp dport != 9300-9301 counter drop")
network = Network(builder, hosts)
for member in network.nodes[1], network.builder:
    _, found = member.doctor()
    marks = {name: found[name][0] for name in ["reachable", "clock", "mtu"]}
    check(set(marks.values()) == {"ok"}, f"the doctor of {member.name} gets through: {marks}")
slots = network.run()
check(slots.within(8, network.nodes), "all vote")
check(not any(stopped := [sum(counted(host)) for host in [builder, *hosts]]), f"no firewall stops anything: {stopped}")

muted = network.nodes[2]
rules(muted.host, "output", "oifname wan udp sport 9300 drop", table="mute")
line, *_ = wait_for("a refusal is logged", lambda: [it for it in muted.log() if "cannot send" in it["message"]])
check("port 9300" in line["message"] and "firewall" in line["message"], f"with its port and its cause: {line}")
passed()
