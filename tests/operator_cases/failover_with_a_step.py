"""A key fails over to an empty folder and back, and one clock steps once. It tells one verdict.

The first host's clock is 3 s fast, and is put right between the start of its process and its join. With `forward` it
is the standby's clock that steps, by 6 s, just after its join.
"""

import sys

from fleet import Fleet
from harness import check, folder, passed
from upsets import next_announcement, set_clock, sleep_until, start_of, start_with_clock, verdict_of

is_forward = sys.argv[1:] == ["forward"]
fleet = Fleet(size=6, gateways=0, meet_first=True)
fleet.wait_slots()
node, aside = fleet.nodes[3], folder / "aside"
start = start_of(next_announcement(fleet)) + 12
sleep_until(start - 9)
node.kill()
node.data.rename(aside)
start_with_clock(node)
fleet.join([node])
sleep_until(start - 7.2)
set_clock(node, 6 * is_forward)
sleep_until(start - 1.9 if is_forward else start + 1.2)
slot = next(it for it in fleet.chain.slots if abs(start_of(it) - start) < 1)
first = verdict_of(node, slot)
node.kill(wipe=True)
aside.rename(node.data)
start_with_clock(node, 0 if is_forward else 3)
set_clock(node, 0)
fleet.join([node])
sleep_until(start + 4.5)
second = verdict_of(node, slot)
print(first, second, sep="\n")
check(404 in (first, second), "only one folder has a verdict on that slot")
passed()
