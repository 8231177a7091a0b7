"""A node's folder is set aside and put back. The verdict that it told meanwhile must not be followed by another.

One process at a time, a right clock and a punctual client. With `control` it is put back by a copy, not a rename.
"""

import shutil
import sys
import time

from fleet import Fleet
from harness import check, folder, passed, wait_for
from upsets import next_announcement, sleep_until, start_of, verdict_of

fleet = Fleet(size=6, gateways=0)
fleet.wait_slots()
node, aside = fleet.nodes[3], folder / "aside"
before = next_announcement(fleet)
wait_for("it decides the slot before", lambda: isinstance(verdict_of(node, before), dict))
time.sleep(0.3)
node.kill()
node.data.rename(aside)
node.start()
fleet.join([node])
slot = next_announcement(fleet)
wait_for("it decides on the other folder", lambda: isinstance(verdict_of(node, slot), dict))
first = verdict_of(node, slot)
sleep_until(start_of(slot) + 2.5)
node.kill(wipe=True)
shutil.copytree(aside, node.data) if sys.argv[1:] == ["control"] else aside.rename(node.data)
node.start()
fleet.join([node])
sleep_until(start_of(slot) + 4.5)
second = verdict_of(node, slot)
print(first, second, sep="\n")
check(second == 404, "no other verdict on that slot")
passed()
