"""A folder with no mark has three damaged rows, and its owner's client names those first. The owner is not refused."""

import contextlib

from chain_client import UNREACHABLE, Refused
from fleet import Fleet
from harness import check, passed, wait_for

fleet = Fleet(size=4, gateways=0, meet_first=True)
owner = fleet.nodes[1]
wait_for("it has rows", lambda: len(list(owner.data.glob("*.rows"))) >= 4)
fleet.chain.unreachable = frozenset([owner.api])
owner.kill()
next(owner.data.glob("owner-*")).unlink()
for row in sorted(owner.data.glob("*.rows"))[:3]:
    row.write_bytes(bytes(byte ^ 1 for byte in row.read_bytes()))
slots = list(fleet.chain.slots)
owner.start()
with contextlib.suppress(Refused, *UNREACHABLE):
    owner.api.join(lambda: (fleet.chain.sets, slots[:1]))
    for slot in slots[1:]:
        owner.api.announce(slot)


def is_judged() -> bool:
    with contextlib.suppress(Refused, *UNREACHABLE):
        return bool(owner.api.call("/chain/v1/status")["grounds"])
    return owner.process.poll() is not None


wait_for("the folder is judged", is_judged)
check(owner.process.poll() is None, "its own node runs on")
passed()
