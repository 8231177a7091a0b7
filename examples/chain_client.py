#!/usr/bin/env python3
"""A stand-in for a consensus client, in standard Python: it drives nodes through the chain interface.

A real client runs beside one node and gets its slots from consensus. This one makes the slots up,
announces them to a whole network, counts the votes and says what it decided.
It keeps each member's fence in $FENCE_FOLDER, or else the current folder. See docs/chain.md.

    chain_client.py --jwt-secret jwt.hex --builder http://127.0.0.1:3200 http://127.0.0.1:3201 ...
"""

import argparse
import base64
import bisect
import contextlib
import hashlib
import hmac
import http.client
import itertools
import json
import math
import os
import queue
import sqlite3
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

# The default timing. `Chain` goes by what the nodes publish.
SLOT_S, NOTICE_S, DEADLINE_S, HOUR_SLOTS = 12, 8, 4, 300
# The version of the protocol that new validator sets name.
VERSION = 2
RETRY_S = 0.5
# How many old decisions go in one call.
HISTORY_SLOTS = 64
# More slots than can be open at once.
OPEN_SLOTS_MAX = 64
UNREACHABLE = (OSError, http.client.HTTPException)


class Refused(Exception):
    """The node answered with an error."""

    def __init__(self, code, message):
        super().__init__(f"{code}: {message}")
        self.code = code


class Fence:
    """Which process has been given each slot. That keeps a validator from two verdicts, and a builder from two headers.

    All processes with one key must be told of slots through the same fence.
    """

    def __init__(self, path: Path) -> None:
        self.path, self.lock, self.started_us = path, threading.Lock(), time.time() * 1e6
        # What it has last returned, which outlasts a restore of the file under a running client.
        self.latest: dict[str, str | None] | None = None

    def give(self, slots: list[dict[str, Any]], life: str) -> dict[str, str | None]:
        """Durably gives `life` those of `slots` that nobody has. Returns who has each of them, and of the latest.

        The record may have been lost, or be a backup's, and an earlier client may have given out a slot that it lacks.
        So nobody gets such a slot if it is in this client's first call, or began before this client did.
        """
        with self.lock, contextlib.closing(sqlite3.connect(self.path, timeout=60)) as record:
            record.execute("BEGIN IMMEDIATE")
            record.execute("CREATE TABLE IF NOT EXISTS given (slot INTEGER PRIMARY KEY, life TEXT)")
            record.executemany("INSERT OR REPLACE INTO given VALUES (?, ?)", (self.latest or {}).items())
            rows = []
            for slot in slots:
                is_new = self.latest is not None and int(slot["start_unix_us"]) > self.started_us
                record.execute("INSERT OR IGNORE INTO given VALUES (?, ?)", [slot["slot"], life if is_new else None])
                rows += record.execute("SELECT * FROM given WHERE slot = ?", [slot["slot"]])
            rows += record.execute("SELECT * FROM given ORDER BY slot DESC LIMIT ?", [OPEN_SLOTS_MAX])
            record.commit()
            self.latest = {str(slot): holder for slot, holder in rows}
            return self.latest


class Node:
    """One node's end of the chain interface."""

    def __init__(self, url, secret):
        self.address, self.secret = urlsplit(url).netloc, secret
        self.fence = Fence(Path(os.environ.get("FENCE_FOLDER", "."), f"{self.address}.fence"))
        self.uses_tls = url.startswith("https:")

    def token(self):
        def encode(data):
            return base64.urlsafe_b64encode(data).rstrip(b"=")

        claims = json.dumps({"iat": int(time.time())}).encode()
        signed = encode(b'{"alg":"HS256","typ":"JWT"}') + b"." + encode(claims)
        return (signed + b"." + encode(hmac.digest(self.secret, signed, "sha256"))).decode()

    def open(self, path, body=None):
        connect = http.client.HTTPSConnection if self.uses_tls else http.client.HTTPConnection
        connection = connect(self.address, timeout=60)
        headers = {"Authorization": f"Bearer {self.token()}", "Content-Type": "application/json"}
        connection.request("GET" if body is None else "POST", path, json.dumps(body) if body else None, headers)
        answer = connection.getresponse()
        if answer.status >= 400:
            # A proxy's errors need not be JSON.
            message = answer.read().decode(errors="replace")
            with contextlib.suppress(ValueError, KeyError, TypeError):
                message = json.loads(message)["message"]
            raise Refused(answer.status, message)
        return answer

    def call(self, path, body=None):
        return json.loads(self.open(path, body).read() or "null")

    def identity(self):
        about = self.call("/v1/node")
        return {"validator": about["contact"]["validator"], "key": about["key"]}

    def join(self, sets_and_slots):
        """The lists are taken only after the life has been read. That is what makes them fresh."""
        life = self.call("/chain/v1/status")["life"]
        sets, slots = sets_and_slots()
        holders = self.fence.give(slots[-OPEN_SLOTS_MAX:], life)
        given = [{"slot": slot, "life": holder} for slot, holder in holders.items()]
        self.call("/chain/v1/join", {"life": life, "validator_sets": sets, "slots": slots, "given": given})

    def announce(self, slot: dict[str, Any]) -> None:
        """The life is read afresh, so that no slot is wasted on a process that has ended."""
        holder = self.fence.give([slot], self.call("/chain/v1/status")["life"])[slot["slot"]]
        self.call("/chain/v1/slots" + (f"?life={holder}" if holder else ""), slot)

    def confirm(self, slot):
        """Has the node fetch the whole blob of `slot`. Returns its header, or None if it did not come."""
        path = f"/chain/v1/confirmations/{slot}"
        answer = self.call(path, {})
        while answer["status"] == "pending":
            time.sleep(RETRY_S)
            answer = self.call(path)
        return answer["header"]

    def events(self, topics):
        """Subscribes now, and returns an iterator of (topic, data)."""
        stream = self.open(f"/chain/v1/events?topics={topics}")

        def read():
            for line in map(bytes.decode, stream):
                if line.startswith("event:"):
                    topic = line[6:].strip()
                elif line.startswith("data:"):
                    yield topic, json.loads(line[5:])

        return read()


def validator_set(first_slot, nodes, builders=(), version=VERSION):
    return {
        "first_slot": str(first_slot),
        "version": str(version),
        "validators": [node.identity() for node in nodes],
        "builders": [builder.identity() for builder in builders],
    }


def draw_committee(randomness, validators, size):
    """The standard draw, by which a third party can check a proof from the validator set alone."""
    ordered, members, draws = sorted(validators), set(), itertools.count()
    while len(members) < min(size, len(ordered)):
        seed = b"larkspur committee v1" + randomness + next(draws).to_bytes(4, "little")
        members.add(ordered[int.from_bytes(hashlib.sha256(seed).digest()[:8], "little") % len(ordered)])
    return sorted(members)


def draw_seats(randomness: bytes, stakes: dict[int, int], size: int) -> list[int]:
    """The draw of a chain with stakes. A validator is listed once for each seat that it gets."""
    ordered = sorted(stakes)
    ends, seats = list(itertools.accumulate(stakes[number] for number in ordered)), []
    for seat in range(size):
        seed = b"larkspur committee v1" + randomness + seat.to_bytes(4, "little")
        unit = int.from_bytes(hashlib.sha256(seed).digest()[:16], "little") % ends[-1]
        seats.append(ordered[bisect.bisect_right(ends, unit)])
    return sorted(seats)


class Chain:
    """Makes up slots, decides them from the votes that come back, and tells every member all of it.

    Each member has a thread that retries until the member has heard everything, so one that is slow
    or away loses nothing and holds up nobody.
    """

    def __init__(self, builder, nodes, validators=None, version=VERSION):
        """All `nodes` follow the chain. The first validators are `validators`, or else all of them."""
        about = builder.call("/v1/node")
        self.network, self.builder = about["network"], {**about["contact"], "key": about["key"]}
        self.sets = [validator_set(0, validators or nodes, [builder], version)]
        self.quorum = self.network["committee"] // 2 + 1
        self.members, self.slots, self.votes, self.decisions = [], [], {}, {}
        self.next_number = 0
        self.changed = threading.Condition()
        for member in [builder, *nodes]:
            self.add(member)
        self.genesis, self.slot_s = None, self.seconds("slot", SLOT_S)

    def seconds(self, name: str, default: float) -> float:
        """One of the network's times. An older node publishes none."""
        return float(self.network.get(f"{name}_ms", 1000 * default)) / 1000

    def add(self, member):
        self.members.append(member)
        announced = self.join(member)
        threading.Thread(target=self.keep_told, args=[member, announced], daemon=True).start()
        threading.Thread(target=self.collect, args=[member], daemon=True).start()

    def join(self, member):
        """Returns how many slots the member is sure to have been told of."""
        announced = len(self.slots)
        in_custody = math.ceil(self.network.get("custody_s", HOUR_SLOTS * SLOT_S) / self.seconds("slot", SLOT_S))
        member.join(lambda: (self.sets, self.slots[-in_custody:]))
        return announced

    def keep_told(self, member, announced):
        named, decided = 0, 0
        while True:
            with self.changed:
                told = named, announced, decided
                self.changed.wait_for(lambda: told != (len(self.sets), len(self.slots), len(self.decisions)))
                sets, slots = self.sets[named:], self.slots[announced:]
            try:
                for validators in sets:
                    member.call("/chain/v1/validators", validators)
                    named += 1
                for slot in slots:
                    self.announce(member, slot)
                    announced += 1
                if decided < (count := len(self.decisions)) and announced == len(self.slots):
                    self.tell_decisions(member, self.slots[count - 1]["slot"])
                    # If a new slot has cut that short, it goes on after the announcement.
                    decided = count if announced == len(self.slots) else decided
            except (Refused, *UNREACHABLE) as error:
                if isinstance(error, Refused) and error.code == 412:
                    with contextlib.suppress(Refused, *UNREACHABLE):
                        announced, decided = self.join(member), 0
                time.sleep(RETRY_S)

    def announce(self, member, slot):
        member.announce(slot)

    def tell_decisions(self, member, slot):
        """Sends the decision on `slot`, and then every earlier one that the member asks for, until a new slot is out.

        An hour's decisions can take a gateway minutes, and an announcement must never wait for them.
        """
        announced, decided, old = len(self.slots), len(self.decisions), None
        while slot is not None and announced == len(self.slots):
            answer = member.call("/chain/v1/decisions", self.decisions[slot])
            slot, old = answer["missing"], answer.get("history")
        while old is not None and (announced, decided) == (len(self.slots), len(self.decisions)):
            old = member.call("/chain/v1/history", self.history(old))["history"]

    def history(self, slot: str | None) -> dict[str, object]:
        """The old decision on `slot` and some before it, for a gateway that fills its ledger from sources."""
        decisions: list[object] = []
        if slot is not None and slot not in self.decisions:
            # A false record may name a number that the chain skipped. The next decision settles that.
            slot = min((later for later in list(self.decisions) if int(later) > int(slot)), key=int, default=None)
        while slot is not None and len(decisions) < HISTORY_SLOTS:
            decisions.append(self.decisions[slot])
            slot = self.decisions[slot]["previous"]
        return {"validator_sets": self.sets, "decisions": decisions}

    def collect(self, member):
        """Takes a member's votes. After a break, a new stream repeats any vote that still counts."""
        while True:
            try:
                for _, vote in member.events("vote"):
                    self.count(vote)
            except (Refused, *UNREACHABLE):
                pass
            time.sleep(RETRY_S)

    def count(self, vote):
        """A real client checks the signature here. This one trusts its own nodes."""
        with self.changed:
            self.votes.setdefault(int(vote["slot"]), {}).setdefault(vote["validator"], vote)
            self.changed.notify_all()

    def certificate(self, number):
        """The header that a quorum has voted for, with those votes, if there is one."""
        by_header = {}
        for vote in self.votes.get(number, {}).values():
            if vote["available"]:
                brief = {"validator": vote["validator"], "signature": vote["signature"]}
                by_header.setdefault(vote["header"], []).append(brief)
        quorums = [(header, votes) for header, votes in by_header.items() if len(votes) >= self.quorum]
        return next(({"header": header, "votes": votes} for header, votes in quorums), None)

    def change_validators(self, first_slot, nodes, version=None):
        """Names the next set. The earlier that is, the more time its newcomers have to find peers.

        It has the last set's version of the protocol, unless it is given another.
        """
        last = self.sets[-1]
        following = validator_set(first_slot, nodes, version=version or last.get("version", 1))
        following["builders"] = last["builders"]
        with self.changed:
            self.sets.append(following)
            self.changed.notify_all()

    def run_slot(self):
        """Announces and decides the next slot, and returns its votes once the deadline has passed."""
        slot = self.announce_slot()
        self.decide_slot(slot)
        return self.final_votes(slot)

    def run_slots(self, count: int) -> Iterator[list[dict[str, Any]]]:
        """The same for so many slots, which may overlap: no announcement waits for a decision."""
        announced: queue.Queue[dict[str, Any]] = queue.Queue()
        decided: queue.Queue[dict[str, Any]] = queue.Queue()

        def announce() -> None:
            for _ in range(count):
                announced.put(self.announce_slot())

        def decide() -> None:
            for _ in range(count):
                self.decide_slot(slot := announced.get())
                decided.put(slot)

        for work in announce, decide:
            threading.Thread(target=work, daemon=True).start()
        for _ in range(count):
            yield self.final_votes(decided.get())

    def announce_slot(self) -> dict[str, Any]:
        """Waits until the next slot is due to be announced, and makes it up."""
        slot_s, notice_s = self.seconds("slot", SLOT_S), self.seconds("notice", NOTICE_S)
        self.genesis = self.genesis or int(time.time() + notice_s) + 1
        if slot_s != self.slot_s and self.slots:
            self.genesis += (len(self.slots) - 1) * (self.slot_s - slot_s)
        start, self.slot_s = self.genesis + len(self.slots) * slot_s, slot_s
        time.sleep(max(0, start - notice_s - time.time()))
        number, self.next_number = self.next_number, self.next_number + 1
        randomness = os.urandom(32)
        in_force = [it for it in self.sets if int(it["first_slot"]) <= number][-1]
        validators = [int(member["validator"]) for member in in_force["validators"]]
        committee = draw_committee(randomness, validators, self.network["committee"])
        slot = {
            "slot": str(number),
            "start_unix_us": str(round(start * 1000) * 1000),
            "randomness": "0x" + randomness.hex(),
            "committee": [str(validator) for validator in committee],
            "builder": self.builder,
        }
        with self.changed:
            self.slots.append(slot)
            self.changed.notify_all()
        return slot

    def time_left(self, slot: dict[str, Any]) -> float:
        """The seconds until the deadline of `slot`."""
        deadline = int(slot["start_unix_us"]) / 1e6 + self.seconds("deadline", DEADLINE_S)
        return max(0.0, deadline - time.time())

    def decide_slot(self, slot: dict[str, Any]) -> None:
        """Waits for a quorum or for the deadline. Slots are decided in their order."""
        with self.changed:
            earlier = (other["slot"] for other in reversed(self.slots) if int(other["slot"]) < int(slot["slot"]))
            previous = next(earlier, None)
            accepted = self.changed.wait_for(lambda: self.certificate(int(slot["slot"])), self.time_left(slot))
            self.decisions[slot["slot"]] = {"slot": slot, "previous": previous, "accepted": accepted}
            self.changed.notify_all()

    def final_votes(self, slot: dict[str, Any]) -> list[dict[str, Any]]:
        """Waits for the deadline of `slot`, and returns its votes."""
        time.sleep(self.time_left(slot))
        return list(self.votes.get(int(slot["slot"]), {}).values())


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("nodes", nargs="+", metavar="NODE_URL")
    parser.add_argument("--builder", required=True, metavar="URL")
    parser.add_argument("--jwt-secret", required=True, type=Path, metavar="FILE")
    parser.add_argument("--slots", type=int, default=3)
    parser.add_argument("--protocol-version", type=int, default=VERSION, metavar="N")
    arguments = parser.parse_args()
    secret = bytes.fromhex(arguments.jwt_secret.read_text().strip().removeprefix("0x"))
    nodes = [Node(url, secret) for url in arguments.nodes]
    chain = Chain(Node(arguments.builder, secret), nodes, version=arguments.protocol_version)
    for slot, votes in enumerate(chain.run_slots(arguments.slots)):
        available = sum(vote["available"] for vote in votes)
        print(f"slot {slot}: {available} of {chain.network['committee']} voted available,",
              "so its blob is accepted" if chain.decisions[str(slot)]["accepted"] else "so it has no blob")


if __name__ == "__main__":
    main()
