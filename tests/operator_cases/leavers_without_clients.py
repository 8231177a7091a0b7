"""Validators leave and stop their consensus clients. The one that stays gets a new disk, and fills it from them."""

import os

from fleet import Fleet
from harness import check, passed, wait_for

fleet = Fleet(size=4)
*leavers, stayer = fleet.nodes
old_slot = int(fleet.put(os.urandom(5000))[8:24], 16)
first_slot = fleet.chain.next_number + 1
fleet.chain.change_validators(first_slot, [stayer.api])
fleet.chain.unreachable = frozenset(leaver.api for leaver in leavers)
wait_for("the leavers' MACs have expired", lambda: fleet.slots_run > first_slot + 1)

stayer.kill(wipe=True)
stayer.start()
fleet.join([stayer])
row = stayer.data / f"{old_slot:010}.rows"
wait_for("the new disk has the old blob's row", row.exists)
check(stayer.metric("peers") < len(leavers), "although the leavers could not prove their addresses")
check(stayer.metric("custody_lost_slots") == 0, "it counts nothing as lost")
passed()
