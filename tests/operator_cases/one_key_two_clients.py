"""A second process is started with a running member's key and a folder and a consensus client of its own.

The two reach no common peer, so nothing can keep the key to one verdict. journal/bugs/runtime-21.md has the proof.
"""

# limit runtime-21: the second process has no verdict

import json
import shutil

import by_hand
import chain_client
from fleet import Fleet, Member
from harness import check, folder, passed, wait_for
from upsets import next_announcement, says_available, sleep_until, start_of, verdict_of

chain_client.draw_committee = lambda *_: [0]
fleet = Fleet(size=2, gateways=0)
original = fleet.nodes[0]
wait_for("the member votes for a blob", lambda: any(it["accepted"] for it in list(fleet.chain.decisions.values())))
twin = Member("twin", by_hand.configure("twin", 0, 2))
shutil.copy(folder / f"{original.name}.key", folder / "twin.key")
# The second process gets no data, as on a host that is cut off from its peers and from the builder.
NOWHERE = {"address": "127.0.0.1:9"}
peers = [peer | NOWHERE for peer in original.api.call("/v1/peers")]
(folder / "peers.json").write_text(json.dumps(peers))
config = folder / "twin.toml"
config.write_text(config.read_text().replace("boot = []", 'peers_file = "peers.json"'))
twin.start()
twin.api.join(lambda: (fleet.chain.sets, fleet.chain.slots))

slot = next_announcement(fleet)
twin.api.announce({**slot, "builder": slot["builder"] | NOWHERE})
sleep_until(start_of(slot) + 6)
check(says_available(original, slot), 'the first process says "available"')
check(verdict_of(original, slot)["vote"], "and has voted")
check(verdict_of(twin, slot) == 404, "the second process has no verdict")
passed()
