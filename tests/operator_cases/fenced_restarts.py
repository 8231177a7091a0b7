"""Nodes are restarted after a slot has been given to them. Only the one with the very same log decides it.

A node that was down at the announcement decides the slot on any folder. A join without the fence is refused.
"""

import shutil

from fleet import Fleet, Member, each
from harness import check, folder, passed, wait_for
from upsets import next_announcement, sleep_until, start_of, verdict_of

fleet = Fleet(size=6, gateways=0, meet_first=True)
same, wiped, copied, older, was_down = members = fleet.nodes[1:]
fleet.wait_slots()
backup = (older.data / "verdicts").read_bytes()
wait_for("a log grows", lambda: (older.data / "verdicts").read_bytes() != backup)
next_announcement(fleet)
was_down.kill(wipe=True)
slot = next_announcement(fleet)


def has_heard(member: Member) -> bool:
    return bool(member.ask("/chain/v1/status")[1]["latest_slot"] == slot["slot"])


wait_for("the others are given the slot", lambda: all(map(has_heard, members[:-1])))
fleet.chain.unreachable = {member.api for member in members}
each(Member.kill, members[:-1])
shutil.rmtree(wiped.data)
copy = shutil.copytree(copied.data, folder / "copy")
shutil.rmtree(copied.data)
copy.rename(copied.data)
(older.data / "verdicts").write_bytes(backup)
each(Member.start, members)

life = same.api.call("/chain/v1/status")["life"]
status, message = same.ask("/chain/v1/join", {"life": life, "validator_sets": fleet.chain.sets, "slots": []})
check(status == 400 and "`given`" in message, f"a join without the fence is refused: {message}")
fleet.join(members)
sleep_until(start_of(slot) + 4)
for name, member in ("same log", same), ("node that was down", was_down):
    wait_for(f"the {name} has a verdict", lambda member=member: isinstance(verdict_of(member, slot), dict), 10)
answers = [verdict_of(member, slot) for member in (wiped, copied, older)]
check(answers == [404] * 3, f"a wiped, a copied and an older folder skip the slot: {answers}")
passed()
