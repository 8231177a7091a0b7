"""It takes eight sound rows to prove a folder with no mark on this grid. Empty and damaged files do not count.

Seven could be another key's too, with a chance of over 1e-9.
"""

from fleet import Fleet, each
from harness import check, passed, wait_for
from upsets import verdict_of

fleet = Fleet(size=6, gateways=0, meet_first=True)
members = fleet.nodes[1:4]
wait_for("they have rows", lambda: all(len(list(it.data.glob("*.rows"))) >= 10 for it in members), 240)
old = fleet.chain.slots[fleet.slots_run - 2]
verdicts = [verdict_of(it, old) for it in members]
check(all(isinstance(it, dict) for it in verdicts), "and verdicts")
fleet.chain.unreachable = {it.api for it in members}
fleet.chain.join = lambda _member: 0
each(lambda it: it.kill(), members)
for member, sound in zip(members, [8, 7, 0], strict=True):
    next(member.data.glob("owner-*")).unlink()
    for place, row in enumerate(sorted(member.data.glob("*.rows"))[sound:]):
        row.write_bytes(b"damaged" if sound and place < 2 else b"")
each(lambda it: it.start(), members)
each(lambda it: it.api.join(lambda: (fleet.chain.sets, fleet.chain.slots)), members)
eight, seven, none = (verdict_of(it, old) for it in members)
check(seven == 409, "seven rows do not prove a folder")
check(isinstance(eight, dict) and eight["header"] == verdicts[0]["header"], "eight do")
check(none == 409, "empty files do not have it refused")
passed()
