"""Decisions reach a gateway 30 s late while two blobs' worth is put. Each payload is published once."""

import os
import threading

from fleet import Fleet, each
from harness import about, call, check, passed
from rollup import objects

fleet = Fleet(gateways=2)
chain, (late, witness) = fleet.chain, fleet.gateways
tell_at_once = chain.tell_decisions


def tell_decisions(member, slot):
    if member is late.api:
        timer = threading.Timer(30, tell_at_once, [member, slot])
        timer.daemon = True
        timer.start()
    else:
        tell_at_once(member, slot)


chain.tell_decisions = tell_decisions
fleet.wait_slots()
size = int(about(late.port)["payload_bytes_max"]) // 2 - 100
answers = each(lambda _: call(late.port, "/put", os.urandom(size)), range(4))
fleet.wait_slots(2)

tables = b"".join(path.read_bytes() for path in objects(witness, "slots/*"))
entry = size.to_bytes(4, "little")
check(tables.count(entry) == 4, f"the blobs list {tables.count(entry)} payloads of that size")
check(all(status == 200 and name[-32:] + entry in tables for status, name in answers), "and all four are confirmed")
passed()
