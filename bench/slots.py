"""The chain of a run: it announces slots at a steady pace, decides each by two thirds, and times the verdicts."""

import collections
import http.client
import itertools
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import chain_client
from harness import about, call
from network import Network, Process

Json = dict[str, Any]


def in_background(work: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


class Slots:
    def __init__(self, network: Network) -> None:
        self.network, self.case = network, network.case
        builder = about(network.builder.port)
        self.builder = {**builder["contact"], "key": builder["key"]}
        self.notice_s = int(builder["network"]["notice_ms"]) / 1000
        self.blob = bytearray(os.urandom(0 if self.case.clients else int(self.case.capacity_bytes * self.case.fill)))
        self.genesis = int(time.time() + self.notice_s) + 3
        self.votes: dict[int, dict[str, Json]] = collections.defaultdict(dict)
        # For each slot, the ms after its start at which each verdict came, and the verdict.
        self.verdicts: dict[int, list[tuple[float, Json]]] = collections.defaultdict(list)
        self.accepted: set[int] = set()
        self.given: set[int] = set()
        self.errors: collections.Counter[str] = collections.Counter()
        self.changed, self.stopped = threading.Condition(), threading.Event()
        # One thread for each process keeps its calls in order, and lets a slow one hold up no other.
        self.callers = {process: ThreadPoolExecutor(1) for process in network.processes}
        self.decider = ThreadPoolExecutor(1)
        for node in network.nodes:
            in_background(self._listen, node.api.events("verdict,vote"))
        in_background(self._run)

    def start_of(self, number: int) -> float:
        return self.genesis + number * self.case.slot_ms / 1000

    def stop(self) -> None:
        """Announces no more slots, and decides those that are out."""
        self.stopped.set()
        self.decider.shutdown()

    def _run(self) -> None:
        for number in itertools.count():
            if self.stopped.wait(self.start_of(number) - self.notice_s - time.time()):
                return
            randomness = os.urandom(32)
            seats = range(self.case.validators)
            drawn = chain_client.draw_seats(randomness, self.network.stakes, len(seats)) if self.case.zipf else seats
            slot = {
                "slot": str(number),
                "start_unix_us": str(self.genesis * 10**6 + number * self.case.slot_ms * 1000),
                "randomness": f"0x{randomness.hex()}",
                "committee": [str(validator) for validator in drawn],
                "builder": self.builder,
            }
            self._tell_all("announce", slot)
            if self.blob:
                self.callers[self.network.builder].submit(in_background, self._give_blob, number)
            self.decider.submit(self._decide, slot)

    def _give_blob(self, number: int) -> None:
        builder = self.network.builder
        headers = {"Authorization": f"Bearer {builder.api.token()}", "Content-Type": "application/octet-stream"}
        status, answer = call(builder.port, f"/chain/v1/blobs/{number}", self.blob, headers)
        if 200 <= status < 300:
            self.given.add(number)
        else:
            self.errors[f"blob: {status} {answer[:120].decode()}"] += 1

    def _decide(self, slot: Json) -> None:
        number, votes = int(slot["slot"]), self.votes[int(slot["slot"])]

        def has_quorum() -> bool:
            return 3 * sum(member in votes for member in slot["committee"]) > 2 * len(slot["committee"])

        accepted = None
        with self.changed:
            if self.changed.wait_for(has_quorum, self.start_of(number) + self.case.deadline_ms / 1000 - time.time()):
                brief = [{"validator": vote["validator"], "signature": vote["signature"]} for vote in votes.values()]
                accepted = {"header": next(iter(votes.values()))["header"], "votes": brief}
                self.accepted.add(number)
        decision = {"slot": slot, "previous": str(number - 1) if number else None, "accepted": accepted}
        self._tell_all("call", "/chain/v1/decisions", decision)

    def _tell_all(self, method: str, *arguments: object) -> None:
        def tell(process: Process) -> None:
            try:
                getattr(process.api, method)(*arguments)
            except (chain_client.Refused, OSError, http.client.HTTPException) as error:
                self.errors[f"{process.command}: {error}"] += 1

        for process, caller in self.callers.items():
            caller.submit(tell, process)

    def _listen(self, events: Any) -> None:
        for topic, event in events:
            number, now = int(event["slot"]), time.time()
            with self.changed:
                if topic == "vote":
                    self.votes[number][event["validator"]] = event
                    self.changed.notify_all()
                else:
                    self.verdicts[number].append((1000 * (now - self.start_of(number)), event))
