"""A consensus client's record is restored from a backup within a slot, and its node's key moves to a new folder.

One client starts again on that record, and the other has it put back while it runs. No peer could show a claim.
"""

import shutil

import by_hand
from chain_client import Fence
from fleet import Member, each, lone_node
from harness import check, folder, passed, wait_for
from upsets import ABSENT, sleep_until, slot_for_one, start_of, verdict_of

node = lone_node(0, 6)
restarted, running = twins = [Member(name, by_hand.configure(name, 0, 6)) for name in ("restarted", "running")]
for twin in twins:
    shutil.copy(folder / f"{node.name}.key", folder / f"{twin.name}.key")
each(Member.start, [node, *twins])
sets = [{"first_slot": "0", "validators": [node.api.identity(), *ABSENT]}]
node.api.join(lambda: (sets, []))
backup = node.api.fence.path.read_bytes()
slot = slot_for_one(0, after_s=8)
node.api.announce(slot)

restarted.api.fence, running.api.fence = Fence(folder / "restored.fence"), node.api.fence
for twin in twins:
    twin.api.fence.path.write_bytes(backup)
    twin.api.join(lambda: (sets, [slot]))
sleep_until(start_of(slot) + 4)
later = slot_for_one(1, after_s=8.1)
restarted.api.announce(later)
wait_for("the first process decides the slot", lambda: isinstance(verdict_of(node, slot), dict), 30)
wait_for("a restored client gives out the next one", lambda: isinstance(verdict_of(restarted, later), dict), 60)
answers = [verdict_of(twin, slot) for twin in twins]
check(answers == [404, 404], f"neither of the others decides the first again: {answers}")
passed()
