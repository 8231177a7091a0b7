"""A folder with no mark has one damaged row, and its owner's client is catching up. The owner is not refused.

With `control` the join lists every slot.
"""

import contextlib
import sys
import time

from chain_client import UNREACHABLE, Refused
from fleet import Fleet
from harness import check, folder, passed, wait_for

fleet = Fleet(size=4, gateways=0, meet_first=True)
owner = fleet.nodes[1]
wait_for("it has rows", lambda: len(list(owner.data.glob("*.rows"))) >= 4)
fleet.chain.unreachable = {owner.api}
fleet.chain.join = lambda _member: 0
owner.kill()
next(owner.data.glob("owner-*")).unlink()
row = min(owner.data.glob("*.rows"))
row.write_bytes(bytes(it ^ 1 for it in row.read_bytes()))
slots = list(fleet.chain.slots)
listed = len(slots) if "control" in sys.argv else int(row.stem) + 1
owner.start()
with contextlib.suppress(Refused, *UNREACHABLE):
    owner.api.join(lambda: (fleet.chain.sets, slots[:listed]))
    for slot in slots[listed:]:
        owner.api.announce(slot)
time.sleep(3)
print((folder / f"{owner.name}.log").read_text().splitlines()[-1])
check(owner.process.poll() is None, "its own node runs on")
check(owner.ask("/chain/v1/status")[1]["latest_slot"] == slots[-1]["slot"], "and has heard of every slot")
passed()
