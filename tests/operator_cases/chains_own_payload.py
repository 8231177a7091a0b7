"""A chain that has data of its own in every slot leaves the rest of each blob to rollups."""

import json
import os
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from fleet import Fleet, Member
from harness import call, check, passed, run, wait_for
from upsets import next_announcement

CAPACITY = 32 << 10
fleet, pool = Fleet(size=6, meet_first=True), ThreadPoolExecutor(4)
gateway, own, batch = fleet.gateways[0], os.urandom(20_000), os.urandom(10_000)
slot = next_announcement(fleet)["slot"]
fleet.chain.announce(fleet.builder.api, fleet.chain.slots[-1])
fleet.chain.announce(gateway.api, fleet.chain.slots[-1])


def give(data: bytes, route: str = f"payloads/{slot}", to: Member = fleet.builder) -> tuple[int, Any]:
    status, body = call(to.port, f"/chain/v1/{route}", data, {"Authorization": f"Bearer {to.api.token()}"})
    return status, json.loads(body)


check(give(bytes(CAPACITY - 47))[0] == 413 and give(b"")[0] == 400, "a payload that is too long or empty is refused")
check(give(own, "payloads/999")[0] == 404 and give(own, to=gateway)[0] == 409, "so are another slot and process")
# The chain goes first, as a client that acts on its own announcement does.
first, repeat = pool.submit(give, own), pool.submit(give, own)
put = pool.submit(call, gateway.port, "/put", batch)
status, header = first.result()
check(status == 200 and repeat.result() == (200, header), "a payload gets one header, however often it is given")
check(int(header["length"]) > len(own + batch), "and a put that came later is in its blob")
check(give(b"other")[0] == give(b"other", f"blobs/{slot}")[0] == 409, "nothing can replace it")
decision = wait_for("the slot is decided", lambda: fleet.chain.decisions.get(slot))
check(decision["accepted"]["header"] == header["header"], "the chain accepts that header")
status, commitment = put.result()
check(status == 200 and call(gateway.port, f"/get/0x{commitment.hex()}") == (200, batch), "the put is confirmed")
check(call(gateway.port, f"/get/0x00{header['digest'][2:]}") == (200, own), "a gateway serves the chain's payload too")
place = f"{header['offset']}..{int(header['offset']) + len(own)}"
reader = run("get", "--slot", slot, "--range", place, "--node", f"127.0.0.1:{gateway.port}")
check(reader.stdout == own, "and so do the custodians, at its offset")
passed()
