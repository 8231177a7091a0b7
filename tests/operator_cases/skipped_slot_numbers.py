"""The chain skips 400 slot numbers, and later names a wrong start time. No custody is deleted."""

import os

from fleet import Fleet, Member, each
from harness import call, passed, wait_for

fleet = Fleet()
payload = os.urandom(5000)
commitment = fleet.put(payload)


def reads_back(when):
    get = (fleet.gateways[0].port, f"/get/{commitment}")
    wait_for(f"the payload reads back {when}", lambda: call(*get) == (200, payload), 40)


fleet.chain.next_number += 400
fleet.wait_slots(2)
reads_back("after the skip")


def fail_to_join(_member):
    raise ConnectionRefusedError


def restart(slots):
    """Restarts every node, and joins it with `slots` before the chain's own client can."""
    fleet.sleep_until_next_start()
    fleet.chain.join = fail_to_join
    each(Member.kill, fleet.nodes)
    each(Member.start, fleet.nodes)
    each(lambda node: node.api.join(lambda: (fleet.chain.sets, slots)), fleet.nodes)
    del fleet.chain.join


# One client lists only its newest slot, and the next dates all the others a day back.
*older, newest = fleet.chain.slots
day_us = 86_400_000_000
restart([newest])
fleet.wait_slots()
restart([{**it, "start_unix_us": str(int(it["start_unix_us"]) - day_us)} for it in older] + [newest])
fleet.wait_slots()
restart(fleet.chain.slots)
reads_back("after a short list of slots, and one with wrong times")
passed()
