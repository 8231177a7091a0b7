"""The verdicts in a folder with no mark are told only once its rows, or its operator, have shown whose they are."""

import contextlib
import shutil

from chain_client import UNREACHABLE, Refused
from fleet import Fleet, each
from harness import check, passed, wait_for
from upsets import next_announcement, verdict_of

fleet = Fleet(size=6, gateways=0, meet_first=True)
owner, *others = fleet.nodes
# It takes eight rows to prove a folder on this grid.
wait_for("they have rows", lambda: all(len(list(it.data.glob("*.rows"))) >= 8 for it in fleet.nodes), 240)
old = fleet.chain.slots[max(int(it.stem) for it in owner.data.glob("*.rows"))]
verdict = wait_for("the owner has a verdict", lambda: isinstance(it := verdict_of(owner, old), dict) and it)


def row_of(member):
    return next(it.read_bytes() for it in member.data.glob("*.rows") if int(it.stem) == int(old["slot"]))


wait_for("all have that row", lambda: all(any(int(row.stem) == int(old["slot"]) for row in it.data.glob("*.rows"))
                                          for it in fleet.nodes))
# Two keys now and then have the same row.
stranger, rowless, *_ = sorted(others, key=lambda it: row_of(it) == row_of(owner))
members = [owner, stranger, rowless]
fleet.chain.unreachable = {it.api for it in members}
fleet.chain.join = lambda _member: 0
each(lambda it: it.kill(), [fleet.builder, *members])
next(owner.data.glob("owner-*")).unlink()
for member, left_out in (stranger, []), (rowless, ["*.rows"]):
    shutil.rmtree(member.data)
    shutil.copytree(owner.data, member.data, ignore=shutil.ignore_patterns(*left_out))
each(lambda it: it.start(), members)
check([verdict_of(it, old) for it in members] == [503, 503, 409], "none tells a verdict before the join")

newest = next_announcement(fleet)
each(lambda it: it.api.join(lambda: (fleet.chain.sets, [newest])), members)
check([verdict_of(it, old) for it in members] == [409] * 3, "nor after one that names no slot of its rows")
with contextlib.suppress(Refused, *UNREACHABLE):
    stranger.api.call("/chain/v1/decisions", fleet.chain.decisions[old["slot"]])
for decision in reversed(list(fleet.chain.decisions.values())):
    owner.api.call("/chain/v1/decisions", decision)
wait_for("decisions on such slots prove the owner's", lambda: verdict_of(owner, old) != 409, 20)
check(verdict_of(owner, old)["header"] == verdict["header"], "which it then tells")
wait_for("and have the folder refused to another key", lambda: stranger.process.poll() == 2, 20)
check(not [*stranger.data.glob("owner-*"), *stranger.data.glob("unproven-*")], "which leaves no mark")

rowless.kill()
rowless.start()
check(verdict_of(rowless, old) == 409, "a folder with no rows stays unproven after a restart")
rowless.kill()
next(rowless.data.glob("unproven-*")).unlink()
rowless.start()
check(isinstance(verdict_of(rowless, old), dict), "until its operator vouches for it")
passed()
