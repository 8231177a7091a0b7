"""A gateway's index is exact whatever the tables list, outlasts its memory, and is rebuilt if it rots."""

from fleet import Fleet
from harness import call, check, need, passed, wait_for
from rollup import NEVER_PUT, check_served, objects, put_batches, slots_of

need(modules=["blake3"])
import blake3

fleet = Fleet(gateways=0)
chain, gateway = fleet.chain, fleet.add_gateway("gateway")
fleet.wait_until_ready([gateway])
batches = put_batches(gateway, 8)
crowded = put_batches(gateway, 1)
fleet.wait_slots(2)

# Weeks of full tables list a near miss for any digest. Here one table is made to list one.
gateway.kill()
[record] = objects(gateway, f"slots/{slots_of(crowded)[0]}")
digest, near_miss = bytes.fromhex(next(iter(crowded))[-64:]), bytes.fromhex(NEVER_PUT[-64:-2] + "00")
content = record.read_bytes()[:-32].replace(digest, near_miss)
key = blake3.blake3(str(record.relative_to(gateway.archive)).encode(), derive_key_context="larkspur archive v1")
record.write_bytes(content + blake3.blake3(content, key=key.digest()).digest())
gateway.start()
fleet.wait_slots(2)
check(near_miss in record.read_bytes(), "the gateway has taken that record")
check(call(gateway.port, NEVER_PUT)[0] == 404, "a digest that is nearly listed gets 404")

chain.next_number += 5000
wait_for("a volume of the index is sealed", lambda: objects(gateway, "index/0/head"))
gateway.kill()
for pointer in objects(gateway, "payloads/*/*"):
    pointer.unlink()
chain.forgetful = {gateway.api}
gateway.start()
fleet.wait_slots()
check_served(gateway, batches, "by the index alone, after a restart")
check(call(gateway.port, NEVER_PUT)[0] == 404, "and a 404 needs no more")

[page] = objects(gateway, "index/0/0")
intact = page.read_bytes()
page.write_bytes(intact[16:])
check(call(gateway.port, NEVER_PUT)[0] == 503, "a damaged page is no ground for a 404")
wait_for("it is rebuilt from the records", lambda: page.read_bytes() == intact)
check(call(gateway.port, NEVER_PUT)[0] == 404, "and then it is")
passed()
