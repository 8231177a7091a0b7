"""On a chain that decides late, a node that is cut off is not ready. An absent builder and silent peers are no cut."""

from internet import Server, Slots, Validator  # isort: skip

import time

import chain_client
from harness import about, call, check, need, passed, wait_for

need("nft")
SIZE = 5
builder = Validator("builder", Server(4), SIZE, link="up_mbit = 100", command="builder")
builder.start()
nodes = [Validator(f"node{n}", Server(4), SIZE, about(builder.port)["record"]) for n in range(SIZE)]
for node in nodes:
    node.start()
chain = chain_client.Chain(builder.api, [node.api for node in nodes])
slots = Slots(chain)
wait_for("all are ready", lambda: all(it.health() == 200 for it in nodes))
check(slots.within(5, nodes), "and vote")
chain.tell_decisions = lambda member, slot: None


def cut(member):
    rules = "type filter hook {} priority 0; udp {} 9300 drop;"
    chains = f"chain in {{ {rules.format('input', 'dport')} }}; chain out {{ {rules.format('output', 'sport')} }};"
    member.host.sh("nft -f -", f"table inet cut {{ {chains} }}")


node, friend, *silent = nodes
for member in builder, *silent:
    cut(member)
answers, end = set(), len(slots.voters) + 3
while len(slots.voters) < end:
    answers |= {call(it.port, "/health")[1] for it in (node, friend)}
    time.sleep(0.2)
check(not any(b"cut off" in it for it in answers), "with no builder and three silent peers, two nodes are not cut off")
for member in builder, *silent:
    member.host.sh("nft delete table inet cut")
wait_for("all are ready again", lambda: all(it.health() == 200 for it in nodes))

node.host.sh("nft -f -", "table inet cut { chain in { type filter hook input priority 0; udp dport 9300 drop; }; }")
wait_for("a node that hears nobody is not ready", lambda: node.health() == 206)
node.host.sh("nft delete table inet cut")
wait_for("it is ready once it hears its peers", lambda: node.health() == 200)
passed()
