"""A folder with no mark and one row is given to another key, which happens to have had that row too."""

import contextlib
import itertools
import shutil

from chain_client import UNREACHABLE, Refused
from fleet import Fleet, each
from harness import check, passed, wait_for
from upsets import says_available, verdict_of

fleet = Fleet(size=10, gateways=0, meet_first=True)


def coincidence():
    """Two nodes that have the same row, with that row's file and its slot, which the first has found available."""
    for owner, stranger in itertools.permutations(fleet.nodes, 2):
        for row in owner.data.glob("*.rows"):
            twin, slot = stranger.data / row.name, fleet.chain.slots[int(row.stem)]
            if int(row.stem) < fleet.slots_run and twin.exists() and twin.read_bytes() == row.read_bytes():
                if row.stat().st_size and says_available(owner, slot):
                    return owner, stranger, row, slot


owner, stranger, row, slot = wait_for("two keys have had the same row", coincidence, 240)
fleet.chain.unreachable = {owner.api, stranger.api}
fleet.chain.join = lambda _member: 0
each(lambda it: it.kill(), [fleet.builder, owner, stranger])
shutil.rmtree(stranger.data)
shutil.copytree(owner.data, stranger.data, ignore=shutil.ignore_patterns("owner-*", "*.rows"))
shutil.copy(row, stranger.data)
stranger.start()
told = None
with contextlib.suppress(Refused, *UNREACHABLE):
    stranger.api.join(lambda: (fleet.chain.sets, fleet.chain.slots))
    told = verdict_of(stranger, slot)
check(not isinstance(told, dict), "it does not tell the owner's verdict")
passed()
