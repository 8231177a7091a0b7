"""A firewall on a node's own host stops all that it sends. It counts that, and is not ready until it can send again."""

from internet import Server, Slots, Validator  # isort: skip

import chain_client
from harness import about, call, check, need, passed, wait_for

need("nft")
SIZE = 3
builder = Validator("builder", Server(4), SIZE, link="up_mbit = 100", command="builder")
builder.start()
nodes = [Validator(f"node{n}", Server(4), SIZE, about(builder.port)["record"]) for n in range(SIZE)]
for node in nodes:
    node.start()
slots = Slots(chain_client.Chain(builder.api, [node.api for node in nodes]))
wait_for("all are ready", lambda: all(it.health() == 200 for it in nodes))

muted, refused = nodes[0], 'dropped_total{cause="send_refused"}'
muted.host.sh("nft -f -", "table inet mute { chain out { type filter hook output priority 0; udp sport 9300 drop; }; }")
wait_for("the node counts what is refused", lambda: muted.metric(refused) > 0)
wait_for("and says that it cannot send", lambda: b"refuses every datagram" in call(muted.port, "/health")[1])
check(muted.health() == 206, "so it is not ready")
muted.host.sh("nft delete table inet mute")
wait_for("it is ready once it can send", lambda: muted.health() == 200)
passed()
