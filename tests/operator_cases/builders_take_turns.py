"""Two builders take turns, and nothing fails. A put that comes just before a slot starts is in one blob only.

On loopback an offer takes a millisecond, so the gateway's clock is a quarter of a second behind, which stands for
the way to a builder.
With `control` the same puts, under the same clock, go to a chain that has one builder.
"""

import os
import sys
import time

import by_hand
import chain_client
import fleet as fleets
from fleet import Fleet, Member, each
from harness import about, call, check, need, passed, run
from upsets import start_with_clock

need("faketime")
SIZE, CONTROL = 8, "control" in sys.argv


class Alternating(fleets.FaultyChain):
    """The example client, with a second builder for the odd slots."""

    def __init__(self, builder, nodes, validators):
        boot = builder.call("/v1/node")["record"]
        second = Member("builder2", by_hand.configure("builder2", SIZE + 100, SIZE, boot, up_mbit=100), "builder")
        second.start()
        super().__init__(builder, [], validators)
        self.sets[0]["builders"].append(second.api.identity())
        it = about(second.port)
        self.turns = [self.builder, self.builder if CONTROL else {**it["contact"], "key": it["key"]}]
        self.members, self.is_named = [], True
        for member in [builder, second.api, *nodes]:
            self.add(member)

    def add(self, member):
        if hasattr(self, "is_named"):
            super().add(member)

    def run_slot(self):
        self.builder = self.turns[self.next_number % 2]
        return super().run_slot()


fleets.FaultyChain = Alternating
fleet = Fleet(size=SIZE, gateways=0)
gateway, chain = fleet.add_gateway("gateway"), fleet.chain
gateway.kill()
start_with_clock(gateway, -0.25)
fleet.join([gateway])
fleet.wait_until_ready([gateway])
fleet.wait_slots()


def put_at(moment):
    payload = os.urandom(200)
    time.sleep(max(0, moment - time.time()))
    status, commitment = call(gateway.port, "/put", payload)
    return payload, status, int.from_bytes(commitment[3:11]), moment


# Puts come just before each of some slots.
start = time.time() + (chain.genesis - time.time()) % chain_client.SLOT_S
count, offsets_ms = 2, range(-200, 200, 20)
puts = each(put_at, [start + slot * 12 + ms / 1000 for slot in range(count) for ms in offsets_ms])
check({status for _, status, _, _ in puts} == {200}, f"all {len(puts)} puts are confirmed")
fleet.wait_slots(3)

first = min(slot for _, _, slot, _ in puts) - 1
accepted = [int(slot) for slot, it in list(chain.decisions.items()) if it["accepted"] and int(slot) >= first]
blobs = {slot: run("get", "--slot", slot, "--node", f"127.0.0.1:{gateway.port}").stdout for slot in accepted}
twice = 0
for payload, _, slot, moment in puts:
    if len(found := [it for it, blob in blobs.items() if payload in blob]) != 1:
        twice += 1
        print(f"put at start {1000 * ((moment - start + 6) % 12 - 6):+.0f} ms: confirmed in {slot}, found in {found}")
check(twice == 0, f"THE POINT: no put is in two accepted blobs ({twice} of {len(puts)} are)")
passed()
