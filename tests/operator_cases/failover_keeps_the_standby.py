"""A client leaves a node, which stays up, and soon joins a standby with the same key. The standby takes over."""

import shutil
import time

import by_hand
import chain_client
from fleet import Fleet, Member
from harness import about, check, folder, passed, wait_for

chain_client.draw_committee = lambda *_: [0]
fleet = Fleet(size=2, gateways=0, meet_first=True)
left = fleet.nodes[0]
standby = Member("twin", by_hand.configure("twin", 0, 2, about(fleet.builder.port)["record"]))
shutil.copy(folder / f"{left.name}.key", folder / "twin.key")
standby.start()
fleet.wait_slots(1)
time.sleep(1)
fleet.chain.unreachable = frozenset([left.api])
# The node that was left still takes itself to be current.
time.sleep(10)
fleet.chain.add(standby.api)
fleet.wait_slots(2)
check(standby.process.poll() is None, "the only process that the client feeds stays")
wait_for("and has a verdict", lambda: standby.ask(f"/chain/v1/verdicts/{len(fleet.chain.slots) - 2}")[0] == 200)
passed()
