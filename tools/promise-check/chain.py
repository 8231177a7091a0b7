"""The chain, and a consensus client for each member, as docs/chain.md describes them.

The record is the chain's only storage, so a chain that is started again goes on where it was.
"""

import json
import os
import sys
import threading
import time
from collections import defaultdict
from pathlib import Path

from record import BROKEN, DEADLINE_S, NO_ANSWER, NOTICE_S, SLOT_S, call, connect, in_background

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"
sys.path.append(str(EXAMPLES))
from chain_client import HOUR_SLOTS, Node, draw_committee

ASK_EVERY_S, EPOCH_SLOTS = 2, 5
# After a power cut hundreds of clients have a backlog. If all worked at once, announcements would wait behind them.
BACKLOG_TURNS, CALLS_IN_A_TURN = threading.Semaphore(3), 8


class Chain:
    def __init__(self, record, plan):
        self.record, self.plan, self.changed = record, plan, threading.Condition()
        self.quorum, self.votes = plan["network"]["committee"] // 2 + 1, defaultdict(dict)
        self.slots = [it["slot"] for it in record.earlier if it["kind"] == "slot"]
        self.decisions = {
            it["slot"]["slot"]: {key: it[key] for key in ("slot", "previous", "accepted")}
            for it in record.earlier
            if it["kind"] == "decision"
        }
        builders = [self.identity(name) for name in ("builder", "slow-builder")]
        self.all_sets = [
            {"first_slot": str(first), "validators": [self.identity(f"node{n}") for n in numbers], "builders": builders}
            for first, numbers in plan["sets"]
        ]

    def identity(self, name):
        return {"validator": str(self.plan["members"][name]["validator"]), "key": self.plan["members"][name]["key"]}

    def sets(self):
        """Those that have been named by now."""
        return [
            it
            for it in self.all_sets
            if int(it["first_slot"]) * SLOT_S <= max(0, self.record.now()) + EPOCH_SLOTS * SLOT_S
        ]

    def set_of(self, slot):
        return [it for it in self.all_sets if int(it["first_slot"]) <= slot][-1]

    def run(self):
        if len(self.decisions) < len(self.slots):
            self.decide()
        while True:
            number = max(0, int((self.record.now() + NOTICE_S - 0.5) // SLOT_S) + 1)
            self.record.sleep_until(number * SLOT_S - NOTICE_S)
            self.announce(number)
            self.decide()

    def announce(self, number):
        randomness, builder = os.urandom(32), "slow-builder" if number in self.plan["slow_slots"] else "builder"
        validators = [int(it["validator"]) for it in self.set_of(number)["validators"]]
        slot = {
            "slot": str(number),
            "start_unix_us": str((self.plan["genesis"] + number * SLOT_S) * 10**6),
            "randomness": "0x" + randomness.hex(),
            "committee": list(map(str, draw_committee(randomness, validators, self.plan["network"]["committee"]))),
            "builder": {**self.identity(builder), "address": self.plan["members"][builder]["link"]},
        }
        self.record.note("slot", slot=slot)
        with self.changed:
            self.slots.append(slot)
            self.changed.notify_all()

    def decide(self):
        slot, accepted = self.slots[-1], None
        while not accepted and self.record.now() < int(slot["slot"]) * SLOT_S + DEADLINE_S:
            time.sleep(0.02)
            for (number, header), votes in list(self.votes.items()):
                if number == slot["slot"] and len(votes) >= self.quorum:
                    signed = [{"validator": who, "signature": it} for who, it in votes.copy().items()]
                    accepted = {"header": header, "votes": signed}
        decision = {"slot": slot, "previous": self.slots[-2]["slot"] if self.slots[1:] else None, "accepted": accepted}
        self.record.note("decision", **decision)
        with self.changed:
            self.decisions[slot["slot"]] = decision
            self.changed.notify_all()


class Client:
    """Tells one member everything, and notes all that it says."""

    def __init__(self, chain, name, secret):
        self.chain, self.record, self.name = chain, chain.record, name
        self.about = chain.plan["members"][name]
        self.token = Node(f"http://{self.about['http']}", secret).token
        self.life, self.stream, self.named, self.announced, self.decided, self.asked = None, None, 0, 0, 0, 0
        # The life that each slot has been given to. This client is never restarted, so it needs no disk.
        self.given = {}
        self.missing, self.health_due_s = None, -1000
        self.first_headers, self.stale_at_s = self.headers(), self.record.now() + 65

    def headers(self):
        return {"Authorization": f"Bearer {self.token()}", "Content-Type": "application/json"}

    def call(self, path, body=None):
        status, answer = call(self.about["http"], path, body and json.dumps(body), self.headers(), 3)
        return status, json.loads(answer) if status and answer else None

    def tell(self, what, body, query="", **fields):
        status, answer = self.call(f"/chain/v1/{what}{query}", body)
        self.record.note("told", member=self.name, what=what, status=status, answer=answer, **fields)
        if status not in (200, 204):
            raise ConnectionError
        return answer

    def run(self):
        chain, needs_status = self.chain, True
        while True:
            try:
                if needs_status or (self.stream and not self.stream.is_alive()):
                    self.join()
                self.catch_up()
                self.ask_health()
                has_backlog = self.work_off_backlog()
                needs_status = False
            except ConnectionError:
                needs_status = True
                time.sleep(0.2)
                continue
            with chain.changed:
                if (self.announced, self.decided) == (len(chain.slots), len(chain.decisions)):
                    chain.changed.wait((0.4 if has_backlog else ASK_EVERY_S) * (0.5 + os.urandom(1)[0] / 256))

    def join(self):
        status, state = self.call("/chain/v1/status")
        if status != 200:
            raise ConnectionError
        is_new = state["life"] != self.life
        if self.about["command"] == "node" and (is_new or not self.stream.is_alive()):
            # A power cut can leave the old stream open and silent, so each life gets its own.
            self.stream = in_background(self.listen)
        if not is_new:
            return
        if not state["joined"]:
            self.record.expect("health", "before the join", self.call("/health")[0], [206, NO_ANSWER])
        if self.life:
            stale = self.call("/chain/v1/join", {"life": self.life, "validator_sets": [], "slots": [], "given": []})[0]
            self.record.expect("chain", "a join for an earlier life", stale, [412, NO_ANSWER])
        sets, slots = self.chain.sets(), self.chain.slots[:]
        given = [{"slot": one["slot"], "life": self.given.setdefault(one["slot"], state["life"])} for one in slots[-8:]]
        self.tell(
            "join",
            {"life": state["life"], "validator_sets": sets, "slots": slots[-HOUR_SLOTS:], "given": given},
            is_first=not state["joined"],
            last=int(slots[-1]["slot"]) if slots else -1,
        )
        self.life, self.named, self.announced, self.decided, self.asked = state["life"], len(sets), len(slots), 0, 0
        # The other decisions wait for turns, which a real client would not. Without these the node looks for blobs
        # that never were, and gives them up as lost.
        for number, decision in list(self.chain.decisions.items())[-HOUR_SLOTS:]:
            if not decision["accepted"]:
                self.announce()
                self.tell_decision(number)

    def announce(self):
        for validators in self.chain.sets()[self.named :]:
            self.tell("validators", validators)
            self.named += 1
        for slot in self.chain.slots[self.announced :]:
            self.tell("slots", slot, f"?life={self.given.setdefault(slot['slot'], self.life)}", slot=int(slot["slot"]))
            self.announced += 1

    def catch_up(self):
        self.announce()
        if self.decided < (count := len(self.chain.decisions)):
            self.tell_decision(self.chain.slots[count - 1]["slot"])
            self.decided = count
        while self.missing is not None and self.name in self.chain.plan["archives"]:
            self.announce()
            self.tell_decision(self.missing)

    def tell_decision(self, number):
        self.missing = self.tell("decisions", self.chain.decisions[number], slot=int(number))["missing"]

    def ask_health(self):
        if self.record.is_quiet_time() or self.record.now() < self.health_due_s:
            return
        self.health_due_s = self.record.now() + ASK_EVERY_S / 2
        status, health = self.call("/health")
        self.record.note("health", member=self.name, status=status, lost_slots=int((health or {}).get("lost_slots", 0)))
        if status == NO_ANSWER or (status == 206 and not (self.call("/chain/v1/status")[1] or {}).get("joined")):
            raise ConnectionError

    def unasked(self):
        """The first closed slot whose verdict this life has yet to be asked for, if any."""
        for slot in self.chain.slots[self.asked :][:1] if self.stream else []:
            if self.record.now() > int(slot["slot"]) * SLOT_S + DEADLINE_S:
                return slot["slot"]
        return None

    def work_off_backlog(self):
        """Sends missing decisions and asks for verdicts, if it gets a turn. Returns whether any are left."""
        has_work = self.missing or self.unasked()
        if has_work and not self.record.is_quiet_time() and BACKLOG_TURNS.acquire(blocking=False):
            try:
                for _ in range(CALLS_IN_A_TURN):
                    if self.missing:
                        self.tell_decision(self.missing)
                    elif number := self.unasked():
                        self.ask_verdict(int(number))
            finally:
                BACKLOG_TURNS.release()
        return bool(self.missing or self.unasked())

    def ask_verdict(self, number):
        began = self.record.now()
        status, said = self.call(f"/chain/v1/verdicts/{number}")
        if status == 200:
            self.note("verdict", said, how="asked")
        elif status == 404:
            self.record.note("no record", member=self.name, slot=number, began=began)
        else:
            raise ConnectionError
        self.asked += 1

    def listen(self):
        try:
            topic = None
            for line in connect(self.about["http"], "/chain/v1/events?topics=verdict,vote", None, self.headers(), 40):
                if line.startswith(b"event:"):
                    topic = line[6:].strip().decode()
                elif line.startswith(b"data:") and line.endswith(b"\n"):
                    heard_s, said = self.record.now(), json.loads(line[5:])
                    self.note(topic, said, how="event", at=heard_s)
                    if topic == "vote" and said["available"]:
                        self.chain.votes[said["slot"], said["header"]][said["validator"]] = said["signature"]
        except BROKEN:
            pass

    def note(self, kind, said, **fields):
        said = {key: value for key, value in said.items() if key not in ("explanation", "vote")}
        if "recorded" in said:
            said["available"] = said.pop("recorded") == "available"
        if "missing_samples" in said:
            said["missing_samples"] = len(said["missing_samples"])
        self.record.note(kind, **{**said, "slot": int(said["slot"]), "member": self.name, **fields})

    def probe(self):
        """Wrong calls that must be refused. For a member that is joined and left in peace."""
        slot, decision, validators = self.chain.slots[1], self.chain.decisions["1"], self.chain.all_sets[0]
        far = {**slot, "slot": "1000000", "start_unix_us": str(int(slot["start_unix_us"]) + 10**9)}
        stranger = {"validator": "5", "key": self.chain.plan["members"]["gateway0"]["key"]}
        for what, path, body, status in [
            ("a slot repeated exactly", "slots", slot, 204),
            ("a slot with other randomness", "slots", {**slot, "randomness": "0x" + "77" * 32}, 409),
            ("a slot far ahead", "slots", far, 400),
            ("a set repeated exactly", "validators", validators, 204),
            ("an empty set", "validators", {"first_slot": "9999", "validators": []}, 400),
            ("a number with another key", "validators", {"first_slot": "9999", "validators": [stranger]}, 409),
            (
                "another set for an announced slot",
                "validators",
                {**validators, "first_slot": "1", "validators": validators["validators"][1:]},
                409,
            ),
            ("a decision repeated", "decisions", decision, 200),
            ("a decision reversed", "decisions", {**decision, "accepted": None}, 409 if decision["accepted"] else 200),
        ]:
            self.record.expect("chain", what, self.call(f"/chain/v1/{path}", body)[0], [status])
        self.record.sleep_until(self.stale_at_s)
        for what, headers in [("no token", {}), ("a stale token", self.first_headers)]:
            self.record.expect("chain", what, call(self.about["http"], "/chain/v1/status", None, headers)[0], [401])
