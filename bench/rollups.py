"""Clients that put at one gateway, and read every byte back through another.

They offer a steady rate whatever the answers, so a slow gateway shows as latency. Each is a process of its own.
"""

import collections
import dataclasses
import math
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from case import Case
from harness import call

# How long a client goes on trying one payload.
PATIENCE_S = 60
RETRY_S = 0.2
IN_FLIGHT_MAX = 2000


@dataclasses.dataclass
class Trip:
    """One payload's way, with its times by the wall clock."""

    size: int
    offered: float
    confirmed: float | None = None
    read: float | None = None
    is_wrong: bool = False
    refusals: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)


@dataclasses.dataclass(frozen=True)
class Client:
    key: str
    bytes_per_s: float
    put_port: int
    get_port: int

    def run(self, case: Case, begin: float, end: float) -> list[Trip]:
        """Offers payloads from `begin` to `end`, and waits for them all."""
        noise, draw = memoryview(os.urandom(2 * case.payload_bytes_max)), random.SystemRandom()
        trips, due = [], begin
        with ThreadPoolExecutor(IN_FLIGHT_MAX) as pool:
            while due < end:
                size = round(math.exp(draw.uniform(math.log(case.payload_bytes_min), math.log(case.payload_bytes_max))))
                time.sleep(max(0, due - time.time()))
                offset = draw.randrange(case.payload_bytes_max)
                trips.append(pool.submit(self._travel, Trip(size, due), noise[offset:]))
                due += size / self.bytes_per_s
        return [trip.result() for trip in trips]

    def _travel(self, trip: Trip, noise: memoryview) -> Trip:
        # The first byte keeps a payload from being taken for an OP Stack frame.
        payload = b"".join([b"\xff", os.urandom(15), noise[: trip.size]])[: trip.size]
        if commitment := self._insist(trip, self.put_port, "/put", payload):
            trip.confirmed = time.time()
            if (read := self._insist(trip, self.get_port, f"/get/0x{commitment.hex()}", None)) is not None:
                trip.read, trip.is_wrong = time.time(), trip.is_wrong or read != payload
        return trip

    def _insist(self, trip: Trip, port: int, path: str, body: bytes | None) -> bytes | None:
        while time.time() < trip.offered + PATIENCE_S:
            status, answer = call(port, path, body, {"Authorization": f"Bearer {self.key}"})
            if status == 200:
                return answer
            words = "".join(letter for letter in answer[:120].decode(errors="replace") if not letter.isdigit())
            trip.refusals[f"{path[1:4]} {status} {words}"] += 1
            trip.is_wrong |= status == 404
            time.sleep(RETRY_S)
        return None


def clients(case: Case, keys: list[str], put_port: int, get_port: int) -> list[Client]:
    shares = [1 / rank for rank in range(1, len(keys) + 1)]
    rates = [1e6 * case.offered_mb_s * share / sum(shares) for share in shares]
    return [Client(key, rate, put_port, get_port) for key, rate in zip(keys, rates)]
