"""A gateway is restarted while a builder has one of its puts queued. It must not deny what is then published."""

import functools
import os
import threading
import time

import by_hand
from fleet import Fleet, each
from harness import SLOT_S, call, check, keccak256, need, passed

need(modules=["Crypto"])
by_hand.GRID = 128
by_hand.configure = functools.partial(by_hand.configure, up_mbit=50)
fleet = Fleet(size=4, gateways=0)
gateway = fleet.add_gateway("gateway")


def statuses_until_served(payload: bytes) -> set[int]:
    statuses: set[int] = set()
    give_up = time.monotonic() + 3 * SLOT_S
    while 200 not in statuses and time.monotonic() < give_up:
        statuses.add(call(gateway.port, f"/get/0x00{keccak256(payload).hex()}")[0])
        time.sleep(0.3)
    return statuses


# The restart must fall just before a slot, which a busy machine can miss, so there are three rounds.
for _ in range(3):
    fleet.wait_until_ready([gateway])
    fleet.wait_slots(2)
    # These cannot share a blob, so one stays in the builder's queue.
    payloads = [os.urandom(1_100_000) for _ in range(2)]
    for number, payload in enumerate(payloads):
        put = [gateway.port, "/put", payload, {"Larkspur-Client": f"client{number}"}]
        threading.Thread(target=call, args=put, daemon=True).start()
    time.sleep(max(0, (fleet.chain.genesis - time.time()) % SLOT_S - 2.5))
    gateway.kill()
    gateway.start()
    fleet.join([gateway])
    seen = each(statuses_until_served, payloads)
    check(not any({404, 200} <= statuses for statuses in seen), f"no 404 comes before a 200: {seen}")
passed()
