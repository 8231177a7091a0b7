"""A run's record as the judge reads it, and what a case of a promise is."""

import math
import statistics
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

from record import read, timing_of

Entry = dict[str, Any]
# A case has its result, its cause and its evidence.
Case = tuple[str, Any, Any]
Cases = Iterator[Case]
Judge = Callable[["Evidence"], Cases]
PROMISES: list[tuple[str, str, Judge]] = []
HELD, BROKEN, BUSY = "held", "broken", "busy"
# The documents assume a sync within 400 ms and a round trip of 400 ms. A slower machine is outside them.
SLOW_S = 0.4
# How long after a fault a gateway may take to give a payload and to deny one, and a node to serve its lines and to be
# ready. All are the checker's own. A denial needs a slot that was announced after the join, and its decision.
GET_S, FEW_S, SERVE_S, REPAIR_S = 16, 30, 24, 60
HARMLESS = ("client is_muddled", "bursts", "strangers")
LOST = {"empty", "old", "lying"}
NOTICED = ("noticed faults", "a flood that is read", "fragments", "an uneven cut")
NO_BAR_TO_A_VERDICT = (*HARMLESS, "client decision_lag_s", "archive damaged", "archive replaced")


def grouped(entries: Iterable[Entry], *keys: str) -> dict[Any, list[Entry]]:
    groups = defaultdict(list)
    for entry in entries:
        groups[tuple(entry[key] for key in keys) if keys[1:] else entry[keys[0]]].append(entry)
    return groups


class Evidence:
    def __init__(self, folder: Path) -> None:
        self.folder, self.entries = folder, grouped(read(folder / "record.jsonl"), "kind")
        self.plan = self["plan"][0]
        self.members, self.custody_s = self.plan["members"], self.plan["custody_s"]
        self.slot_s, self.deadline_s, _ = timing_of(self.plan["network"])
        # A node that is told of a slot this late still has time to record that it is unavailable.
        self.told_by_s = self.deadline_s - 1
        self.end = max(it[-1]["at"] for it in self.entries.values() if it)
        # A run that is judged before its end has yet to read its last blobs.
        for kind in [] if self["end"] else ["put", "get", "proof"]:
            self.entries[kind] = [it for it in self[kind] if it["at"] < self.end - self.slot_s]
        self.all_slots = {it["slot"]: it for it in self["slot"]}
        self.slots = {number: it for number, it in self.all_slots.items() if it["start"] + 8 < self.end}
        self.entries["victims"] = [it for it in self["victims"] if it["slot"] in self.all_slots]
        self.decisions = {it["slot"]: it for it in self["decision"]}
        self.accepted = {slot: it["header"] for slot, it in self.decisions.items() if it["header"]}
        self.machine = {it["slot"]: it for it in self["machine"]}
        # A new stream repeats events. Each counts once, when it was first heard.
        for kind in "verdict", "vote":
            firsts: dict[object, Entry] = {}
            for it in self[kind]:
                firsts.setdefault(id(it) if it["how"] != "event" else str({**it, "at": 0}), it)
            self.entries[kind] = list(firsts.values())
        self.said = grouped(sorted(self["verdict"] + self["vote"], key=lambda it: it["at"]), "member", "slot")
        self.by_member, latest = defaultdict(list), {}
        for fault in self["fault"]:
            latest[fault["what"], fault["began"], *fault["members"]] = fault
        self.all_faults = [{**it, "at": math.inf} if it["is_open"] else it for it in latest.values()]
        for fault in self.all_faults:
            for name in fault["members"]:
                self.by_member[name].append(fault)
        self.reads, self.signed = grouped(self["blob"], "slot"), grouped(self["signed"], "slot")
        # Where each digest is, in the blobs that the chain accepted.
        self.places = defaultdict(list)
        for slot in self.accepted:
            for digest, offset, length, sha256 in next((it["payloads"] for it in self.accepted_reads(slot)), []):
                self.places[digest].append((slot, offset, length, sha256))
        self.told = grouped((it for it in self["told"] if it["status"] == 204), "member")
        self.puts = grouped(self["put"], "keccak")
        self.logs = {name: (folder / f"{name}.log").read_text(errors="replace") for name in self.members}

    def __getitem__(self, kind: str) -> list[Entry]:
        return self.entries[kind]

    def accepted_reads(self, slot: int) -> list[Entry]:
        """The reads that must have given the accepted blob. Until the decision, a reader may take any signed header."""
        from_s = self.decisions[slot]["at"] if self.signed[slot][1:] else 0
        return [it for it in self.reads[slot] if "sha256" in it and it["began"] >= from_s]

    def faults(self, member: str, from_s: float, to_s: float, ignored: tuple[str, ...] = HARMLESS) -> list[Entry]:
        them = self.by_member[member]
        return [it for it in them if it["began"] <= to_s and it["at"] >= from_s and it["what"] not in ignored]

    def names(self, member: str, from_s: float, to_s: float) -> str:
        return " + ".join(sorted({it["what"] for it in self.faults(member, from_s, to_s)})) or "no fault"

    def is_stopped(self, member: str, from_s: float, to_s: float) -> bool:
        return any(
            it.get("restarts") or it["what"] in ("pause", "gone", "exit") for it in self.faults(member, from_s, to_s)
        )

    def is_away(self, member: str, from_s: float, to_s: float) -> bool:
        """Whether it was stopped, or may still have been starting on a slow disk."""
        slow = [it["began"] for it in self.faults(member, from_s, to_s) if it["what"] == "slow syncs"]
        return self.is_stopped(member, min([from_s, *slow]), to_s)

    def was_told(self, member: str, slot: Entry) -> bool:
        """Whether the process that runs at the deadline had been told of the slot in time."""
        deadline = slot["start"] + self.deadline_s
        born = max([it["at"] for it in self.faults(member, 0, deadline) if it.get("restarts")], default=0)
        return any(
            born < it["at"] < slot["start"] + self.told_by_s and slot["slot"] in (it.get("slot"), it.get("last"))
            for it in self.told[member]
        )

    def is_steady(self, member: str, slot: Entry) -> bool:
        return not self.faults(
            member, slot["start"] - self.slot_s, slot["start"] + self.deadline_s, NO_BAR_TO_A_VERDICT
        )

    def set_of(self, slot: Entry) -> Entry:
        return [it for it in self["set"] if it["first_slot"] <= slot["slot"]][-1]

    def validators(self, slot: Entry) -> list[str]:
        return self.set_of(slot)["members"]

    def share(self, slot: Entry, names: list[str]) -> float:
        """Their share of the stake, or else of the validators."""
        stakes = self.set_of(slot).get("stakes") or dict.fromkeys(self.validators(slot), 1)
        return sum(stakes[it] for it in names) / sum(stakes.values())

    def is_honest(self, said: Entry) -> bool:
        return said["member"] not in self.all_slots[said["slot"]]["malicious"]

    def honest(self, slot: Entry, names: list[str]) -> list[str]:
        return [it for it in names if it not in slot["malicious"]]

    def is_busy(self, slot: Entry, member: str | None = None) -> bool:
        """Whether a sync, the checker, this member, the builder or the median process was held up."""
        if not (machine := self.machine.get(slot["slot"])):
            return False
        waited = machine["waited"]
        delays = [machine["sync_s"], machine["lag_s"], statistics.median(waited.values() or [0])]
        return max(*delays, waited.get(member, 0), waited.get(slot["builder"], 0)) > SLOW_S

    def was_busy(self, entry: Entry) -> bool:
        near = [it for it in self.slots.values() if entry["began"] - self.slot_s < it["start"] < entry["at"]]
        is_slow = any(it["began"] < entry["at"] and it["at"] > entry["began"] - 2 for it in self["slow sync"])
        return is_slow or any(self.is_busy(it, entry.get("member", entry.get("gateway"))) for it in near)

    def disk_was_slow(self, entry: Entry) -> bool:
        """A node reads its lines on the thread that syncs them, so an audit waits for the machine's disk."""
        near = [it for it in self.machine.values() if entry["began"] - 8 < it["at"] < entry["at"] + 16]
        slow = [it for it in self["slow sync"] if it["began"] < entry["at"] and it["at"] > entry["began"] - 2]
        return any(it["sync_s"] > 2 for it in near) or sum(it["at"] - it["began"] for it in slow) > 2

    def on_time(self, member: str, slot: Entry) -> Entry | None:
        return next((it for it in self.said[member, slot["slot"]] if it["at"] <= slot["start"] + self.deadline_s), None)

    def in_trouble(self, from_s: float, to_s: float) -> bool:
        """Whether over half of the validators had a fault, or the chain was stalled or late."""
        struck = {
            name for it in self.all_faults if it["began"] <= to_s and it["at"] >= from_s for name in it["members"]
        }
        return len(struck) > len(self["set"][0]["members"]) / 2 or self.is_chain_slow(from_s, to_s)

    def is_chain_slow(self, from_s: float, to_s: float) -> bool:
        slots = self["slot"]
        for slot, after in zip(slots, slots[1:]):
            decided = self.decisions.get(slot["slot"], {"at": math.inf})["at"]
            until = max(after["at"] + 1, decided)
            if until > slot["start"] + self.deadline_s + 1.5 and slot["start"] <= to_s and until >= from_s:
                return True
        return False

    def confirmed(self, asked: Entry) -> list[Entry]:
        """The put that was first confirmed for this digest before the question came, if any."""
        puts = [it for it in self.puts[asked["commitment"][-64:]] if it["status"] == 200 and it["at"] <= asked["began"]]
        return sorted(puts, key=lambda it: it["at"])


def promise(name: str, words: str) -> Callable[[Judge], Judge]:
    def register(cases: Judge) -> Judge:
        PROMISES.append((name, words, cases))
        return cases

    return register


def case(holds: object, cause: Any, evidence: Any, is_busy: object = False) -> Case:
    return HELD if holds else BUSY if is_busy else BROKEN, cause, evidence


def label(slot: Entry) -> str:
    return slot["label"] or "random faults"
