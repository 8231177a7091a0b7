"""Slots of 2 s whose deadline is at 4 s, so that one is always being decided.

A rollup's durable puts come out once and in order, although the chain rejects every third blob while it accepts
the next, and a node loses its disk. A second gateway reads them back, and gives a 404 for what was never put.
"""

import itertools
import json
import os
import time
from typing import Any
from unittest import mock

import by_hand
from fleet import FaultyChain, Fleet
from harness import call, check, passed, wait_for

PUTS = 40


class RejectingChain(FaultyChain):
    def certificate(self, number: int) -> Any:
        return None if number % 3 == 2 else super().certificate(number)


class OverlappingFleet(Fleet):
    def _run_chain(self) -> None:
        for _ in self.chain.run_slots(1000):
            self.slots_run += 1


by_hand.TIMING = "slot_ms = 2000\ndeadline_ms = 4000\nnotice_ms = 2000"
with mock.patch("fleet.FaultyChain", RejectingChain):
    fleet = OverlappingFleet(size=5, gateways=0, meet_first=True)
gateway, reader = fleet.add_gateway("gateway"), fleet.add_gateway("reader")
fleet.wait_until_ready([gateway, reader])

payloads = {}
for number in range(PUTS):
    payload = os.urandom(100 + 50 * number)
    while (answer := call(gateway.port, "/v1/puts?namespace=red", payload))[0] == 503:
        time.sleep(0.2)
    assert answer[0] in (200, 202), answer
    payloads[json.loads(answer[1])["id"]] = payload
    time.sleep(0.5)
    if number == PUTS // 2:
        fleet.nodes[4].kill(wipe=True)
        fleet.nodes[4].start()


def status(put: str) -> dict[str, Any]:
    return dict(json.loads(call(gateway.port, f"/v1/puts/{put}?namespace=red")[1]))


wait_for("every put is published", lambda: all(status(put).get("status") == "published" for put in payloads))
commitments = [status(put)["commitment"] for put in payloads]
slots = sorted({int(commitment[8:24], 16) for commitment in commitments})
listings = [json.loads(call(gateway.port, f"/v1/namespaces/red/slots/{slot}")[1]) for slot in slots]
check([each for listing in listings for each in listing["commitments"]] == commitments, "each once, and in order")
check(len(slots) > 1 and all(slot % 3 != 2 for slot in slots), f"in accepted blobs only: {slots}")
for commitment, payload in zip(commitments, payloads.values()):
    wait_for("the other gateway serves a put", lambda: call(reader.port, f"/get/{commitment}") == (200, payload))
never_put = f"/get/0x00{os.urandom(32).hex()}"
wait_for("it gives a 404 for what was never put", lambda: call(reader.port, never_put)[0] == 404)
fleet.wait_until_ready(fleet.nodes)
check(fleet.nodes[4].metric("custody_lost_slots") == 0, "the node that lost its disk has its custody back")
starts = [int(slot["start_unix_us"]) for slot in fleet.chain.slots]
check({later - earlier for earlier, later in itertools.pairwise(starts)} == {2_000_000}, "a slot has begun every 2 s")
passed()
