"""The requirements, and the promises about verdicts and votes."""

import math
import struct
from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial

from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from cases import (
    LOST,
    NO_BAR_TO_A_VERDICT,
    NOTICED,
    REPAIR_S,
    SERVE_S,
    SLOW_S,
    Cases,
    Entry,
    Evidence,
    case,
    grouped,
    label,
    promise,
)


def first_verdicts(e: Evidence, is_meant: Callable[[Entry], bool]) -> Iterator[tuple[Entry, Entry, bool]]:
    """Each honest verdict that `is_meant`, with whether honest nodes gave its blob when that was last tried."""
    for (_, number), said in e.said.items():
        first = next((it for it in said if it["kind"] == "verdict" and is_meant(it)), None)
        reads = [it for it in e.reads[number] if "sha256" in it or not e.faults(it["asked"], it["began"] - 3, it["at"])]
        if first and e.is_honest(first) and reads:
            slot = e.all_slots[number]
            yield first, slot, "sha256" in reads[-1] if slot["is_withheld"] else any("sha256" in it for it in reads)


def availables(e: Evidence) -> Iterator[tuple[Entry, Entry, bool]]:
    return first_verdicts(e, lambda it: it["available"])


@promise("B1", 'no honest node says "available" of a blob that cannot be rebuilt')
def b1(e: Evidence) -> Cases:
    for verdict, slot, is_readable in availables(e):
        yield case(is_readable, f"{label(slot)}: {verdict['ground']}", verdict)
    for victims in e["victims"]:
        for name in victims["members"]:
            if not any(it["available"] for it in e.said[name, victims["slot"]]):
                yield case(True, "", None)


@promise("B2", "every honest member that runs and knows of a slot has a verdict by 4 s, also if its syncs are slow")
def b2(e: Evidence) -> Cases:
    for slot in e.slots.values():
        start, deadline = slot["start"], slot["start"] + e.deadline_s
        for name in e.honest(slot, slot["committee"]):
            faults = e.faults(name, start - e.slot_s, deadline, NO_BAR_TO_A_VERDICT)
            # A node needs a processor, a clock that is not behind or past the deadline, and a disk that takes a write.
            is_unable = any(
                (it["what"] in ("pause", "gone", "exit", "clock behind") and it["at"] > start + e.told_by_s)
                or (it["what"] == "clock ahead" and it["at"] > slot["at"] and it["by_s"] > e.deadline_s)
                or (it["what"].startswith("failing syncs") and it["at"] > start)
                for it in faults
            )
            if not is_unable and slot["label"] != "unknown version" and (not faults or e.was_told(name, slot)):
                cause = hindrance(slot, faults)
                is_busy = e.said[name, slot["slot"]] and e.is_busy(slot, name) and "syncs of over" not in cause
                shown = name, slot["slot"], [(it["what"], round(it["began"] - start, 2)) for it in faults]
                yield case(e.on_time(name, slot), cause, shown, is_busy)


def hindrance(slot: Entry, faults: list[Entry]) -> str:
    """The likeliest cause, among these faults, of a missing verdict."""
    disks = {it["disk"] for it in faults if it.get("restarts")}
    sync_s = max([it["sync_s"] for it in faults if it["what"] == "slow syncs" and it["at"] > slot["at"]], default=0)
    if disks & LOST:
        return "restarted without its log"
    if any((it.get("restarts") or it.get("is_mute")) and it["at"] - it["began"] >= 7.5 for it in faults) and disks:
        return "restarted, with a break of 7.5 s or more"
    if sync_s:
        return "syncs of " + ("over 4 s" if sync_s > 4 else "over 0.4 s" if sync_s > SLOW_S else "under 0.4 s")
    others = sorted({it["what"] for it in faults if not it.get("restarts")})
    return " + ".join(["restarted with its log"] * bool(disks) + others) or "no fault"


@promise("B2b", 'late means "unavailable": no node with a right clock reports an "available" that it recorded late')
def b2_late(e: Evidence) -> Cases:
    for verdict in e["verdict"]:
        slot, name = e.all_slots[verdict["slot"]], verdict["member"]
        deadline = slot["start"] + e.deadline_s
        if verdict["how"] == "event" and verdict["available"] and verdict is e.said[name, verdict["slot"]][0]:
            faults = {it["what"] for it in e.faults(name, slot["start"] - 8, verdict["at"])}
            if faults <= {"slow syncs"}:
                is_busy = not faults and e.is_busy(slot, name)
                yield case(verdict["at"] <= deadline + 0.1, e.names(name, slot["start"], deadline), verdict, is_busy)


def versions(said: list[Entry]) -> set[tuple[bool, str | None]]:
    return {(it["available"], it["header"] if it["available"] else None) for it in said}


@promise("B3", "a verdict never changes, and no key votes twice")
def b3(e: Evidence) -> Cases:
    for (name, _), said in e.said.items():
        if said:
            reasons = {it["reason"] for it in said if "reason" in it}
            holds = len(versions(said)) == 1 and len(reasons) <= 1
            yield case(holds, "" if holds else e.names(name, said[0]["at"], said[-1]["at"]), said)


@promise("B3b", 'a node that has had no record of a closed slot never finds an "available" of it later')
def b3_unsaid(e: Evidence) -> Cases:
    for (name, number), denials in grouped(e["no record"], "member", "slot").items():
        start, asked = e.all_slots[number]["start"], denials[0]
        said = e.said[name, number]
        # A verdict that was heard before is V11's, and one that is decided again is B3's.
        if asked["began"] > start + e.deadline_s and not any(it["at"] < asked["at"] for it in said):
            found = [it for it in said if it["available"] and it["how"] == "asked" and it is said[0]]
            yield case(not found, e.names(name, start, start + e.deadline_s), (asked, found))


def liveness(e: Evidence, voters_of: Callable[[Entry], list[str]]) -> Cases:
    for slot in e.slots.values():
        validators = e.validators(slot)
        steady = [it for it in e.honest(slot, validators) if e.is_steady(it, slot)]
        # A node with a fault is no worse than a malicious one.
        if not slot["is_withheld"] and e.is_steady(slot["builder"], slot) and e.share(slot, steady) >= 0.35:
            voters = [it for it in steady if it in voters_of(slot)]
            missed = [it for it in voters if not (e.on_time(it, slot) or {}).get("available")]
            reasons = Counter(next((it.get("reason") for it in e.said[name, slot["slot"]]), None) for name in missed)
            shown = f"slot {slot['slot']}: {len(voters) - len(missed)} of {len(voters)} {dict(reasons)} {missed[:4]}"
            is_busy = e.is_busy(slot) or all(e.is_busy(slot, it) for it in missed)
            # A busy machine explains no thin view.
            is_busy = is_busy and reasons["thin_view"] <= len(voters) // 100
            yield case(len(missed) <= len(voters) // 100, label(slot), shown, is_busy)


@promise("B4", 'with an honest builder and 35% honest and up, 99% of those members say "available" on time (slots)')
def b4(e: Evidence) -> Cases:
    return liveness(e, lambda slot: slot["committee"])


@promise("B5", "each running honest custodian serves its whole row and columns for the hour")
def b5(e: Evidence) -> Cases:
    served_later = {(it["member"], it["slot"]) for it in e["second audit"] if not it["lacks"]}
    for audit in e["audit"]:
        faults = e.faults(audit["member"], audit["began"] - REPAIR_S, audit["at"])
        is_mending = any(it.get("disk", "same") != "same" or it["at"] > audit["began"] - SERVE_S for it in faults)
        if not audit["lacks"] or not is_mending:
            slot = e.all_slots[audit["slot"]]
            if (
                not audit["lacks"]
                or not e.in_trouble(audit["began"] - e.slot_s, audit["at"])
                or audit["why"] == "sweep"
            ):
                may_time_out = audit["why"] != "sweep" or (audit["member"], audit["slot"]) in served_later
                is_busy = audit["lacks"] and (e.disk_was_slow(audit) or (may_time_out and e.was_busy(audit)))
                yield case(not audit["lacks"], f"{label(slot)}: {audit['why']}", audit, is_busy)


@promise("B6", "so do 99% of all steady validators (slots)")
def b6(e: Evidence) -> Cases:
    return liveness(e, e.validators)


@promise("B7", "B1 to B5 hold although no two validators know the same peers")
def b7(e: Evidence) -> Cases:
    return (
        it for cases in (b1, b2, b3, b4, b5) if e.plan["play"] == "views" for it in cases(e) if "moves" not in it[1]
    )


@promise("V1", '"available" only with every sample, a header and a ground; "unavailable" with a reason (V1, V2)')
def v1(e: Evidence) -> Cases:
    for it in e["verdict"]:
        is_grounded = not it["missing_samples"] and it["header"] and it["ground"] in ("held", "counted")
        yield case(is_grounded if it["available"] else it["reason"] and not it["ground"], "", it)


def passed_as(ground: str, e: Evidence) -> Cases:
    return (case(is_readable, label(slot), it) for it, slot, is_readable in availables(e) if it["ground"] == ground)


for name, ground in {"V3": "counted", "V5": "held"}.items():
    promise(name, f"nothing that passed as `{ground}` is unreadable")(partial(passed_as, ground))


@promise("V6", "a pause, a cut, a flood that is read or a step of its clock does not fool a victim")
def v6(e: Evidence) -> Cases:
    for victims in e["victims"]:
        slot = e.all_slots[victims["slot"]]
        for name in victims["members"] if slot["label"] in NOTICED else []:
            said = e.said[name, slot["slot"]]
            yield case(
                not any(it["available"] for it in said), e.names(name, slot["start"] - 1, slot["start"] + 4), said[:1]
            )


@promise("V7", "no node passes on a retired ground")
def v7(e: Evidence) -> Cases:
    return (case(it["ground"] != "silence", "", it) for it in e["verdict"])


@promise("V8", 'a node to which pages of two headers came 200 ms before its verdict says "unavailable"')
def v8(e: Evidence) -> Cases:
    for (name, number), shown in grouped(e["shown"], "member", "slot").items():
        for verdict in e.said[name, number][:1] if shown[1:] else []:
            if not verdict["available"] or verdict["at"] > shown[1]["at"] + 0.2:
                yield case(not verdict["available"], "", (shown, verdict))


@promise("V9", "a steady member has a verdict by 4 s")
def v9(e: Evidence) -> Cases:
    for slot in e.slots.values():
        for name in slot["committee"]:
            if e.is_steady(name, slot):
                said = e.said[name, slot["slot"]]
                cause = "late" if said else "none, after " + e.names(name, slot["start"] - 100, slot["start"])
                yield case(e.on_time(name, slot), cause, (name, slot["slot"], said[:1]), said and e.is_busy(slot, name))


@promise("V10", 'only members vote, their votes verify, all are "available", and none leaves after 4 s (V10, V18)')
def v10(e: Evidence) -> Cases:
    for vote in e["vote"]:
        name, slot, domain = vote["member"], e.all_slots[vote["slot"]], b"larkspur vote v1"
        voted = bytes([len(domain)]) + domain + bytes.fromhex(e.plan["network"]["chain"][2:])
        voted += struct.pack("<QB", vote["slot"], 1) + bytes.fromhex((vote["header"] or "")[2:])
        try:
            key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(e.members[name]["key"][2:]))
            key.verify(bytes.fromhex(vote["signature"][2:]), blake3(voted).digest())
        except InvalidSignature:
            yield case(False, "signature", vote)
        reasons = {
            it["reason"] for it in e.said[name, vote["slot"]] if it.get("life") == vote["life"] and "reason" in it
        }
        faults = {it["what"] for it in e.faults(name, slot["start"], vote["at"])}
        if name not in slot["committee"] or not vote["available"] or reasons - {"held", "counted"}:
            yield case(False, "may not vote", vote)
        elif not faults & {"pause", "clock behind"}:
            yield case(vote["at"] <= slot["start"] + e.deadline_s + 0.05, "late", vote, e.is_busy(slot, name))


@promise("V11", "a verdict that was told or voted is on disk, and stays there (V11, C6)")
def v11(e: Evidence) -> Cases:
    denials = grouped(e["no record"], "member", "slot")
    for (name, number), said in e.said.items():
        for first in said[:1]:
            forgotten = [
                it
                for it in denials[name, number]
                if it["began"] > first["at"]
                and not any(f.get("disk") in LOST for f in e.faults(name, first["at"] - 1, it["at"]))
            ]
            yield case(not forgotten, "", (first, forgotten[:1]))
    for vote in e["vote"]:
        start = e.all_slots[vote["slot"]]["start"]
        for fault in e.faults(vote["member"], start, vote["at"]):
            if fault["what"] == "failing syncs" and fault["began"] < start - 0.1 and fault["at"] > vote["at"]:
                if not any("clock" in it["what"] for it in e.faults(vote["member"], start - 8, vote["at"])):
                    yield case(False, "voted on a failing disk", vote)


@promise("V13", "a node decides no slot before its start, nor another process's unless it has that one's log")
def v13(e: Evidence) -> Cases:
    firsts = [told for told in e["told"] if told.get("is_first") and told["status"] == 204]
    joins = {told["life"]: told.get("last_given", told["last"]) for told in firsts}
    for it in e["verdict"]:
        if it["how"] == "event" and it["life"] in joins:
            start = e.all_slots[it["slot"]]["start"]
            is_ahead = any(f["what"] == "clock ahead" for f in e.faults(it["member"], start - 9, it["at"]))
            # With its log a node repeats the verdict of an earlier life, or reaches the one that B2 demands of it.
            faults = e.faults(it.get("process") or it["member"], start - 2 * e.slot_s, it["at"])
            restarts = [f for f in faults if f.get("restarts") or f["what"] == "exit"]
            disk = restarts[-1].get("disk", "same") if restarts else None
            is_new, is_repeat = it["slot"] > joins[it["life"]], it is not e.said[it["member"], it["slot"]][0]
            may_decide = is_new or disk in ("same", "damaged", "lying") or (is_repeat and disk != "empty")
            yield case(may_decide and (it["at"] > start or is_ahead), f"{disk} disk", it)


@promise("V15", "denial never takes two turns of an honest builder in a row")
def v15(e: Evidence) -> Cases:
    for slot in e.slots.values():
        if slot["label"] == "false denial of a small blob" and slot["slot"] - 1 not in e.accepted:
            yield case(slot["slot"] in e.accepted, "", slot["slot"], e.is_busy(slot))


@promise("V16", 'a member that was `unproven` says by the end of the slot whether it is "confirmed"')
def v16(e: Evidence) -> Cases:
    outcomes = grouped((it for it in e["confirmation"] if it["how"] == "event"), "member", "slot")
    for verdict, slot, is_readable in first_verdicts(e, lambda it: it["reason"] == "unproven"):
        name, end = verdict["member"], slot["start"] + e.slot_s
        if name in slot["committee"] and not e.faults(name, slot["start"], end + 1):
            first = (outcomes[name, slot["slot"]] or [{"at": math.inf, "status": None}])[0]
            # The event is due as the next slot starts, which is when the checker has most to do.
            is_busy = first["status"] and e.was_busy({**first, "began": slot["start"]})
            yield case(first["at"] < end + 0.5, f"{label(slot)}: late", (verdict, first), is_busy)
            yield case(is_readable or first["status"] != "confirmed", "fooled and confirmed", (verdict, first))


@promise("V17", '"confirmed" names the accepted header, and stays; any node confirms a blob when it is asked')
def v17(e: Evidence) -> Cases:
    for (name, number), said in grouped(e["confirmation"], "member", "slot").items():
        confirmed = next((it for it in said if it["status"] == "confirmed"), None)
        if confirmed:
            yield case(confirmed["header"] == e.accepted.get(number, confirmed["header"]), "header", confirmed)
        for it in said:
            if it["how"] == "asked" and confirmed and it["began"] > confirmed["at"]:
                faults = e.faults(name, confirmed["at"], it["at"])
                if not any(f.get("disk", "same") != "same" for f in faults) and not e.faults(
                    name, it["began"] - 3, it["at"]
                ):
                    # After a restart a blob is pending until it has been read back.
                    is_just_restarted = any(f.get("restarts") and it["began"] - f["at"] < 30 for f in faults)
                    is_being_read = is_just_restarted and it["status"] == "pending"
                    yield case(it["status"] == "confirmed" or is_being_read, "forgotten", (confirmed, it))
            span = it["at"] - 3, it["at"] + 25
            if it["how"] == "requested" and not e.faults(name, it["at"] - 20, span[1]) and not e.in_trouble(*span):
                if span[1] < e.end:
                    yield case(confirmed, "not confirmed", said, e.was_busy({**it, "at": span[1]}))


@promise("V19", "a builder signs one header for a slot")
def v19(e: Evidence) -> Cases:
    for (name, number), signed in grouped(e["signed"], "member", "slot").items():
        yield case(len(signed) == 1, e.names(name, signed[0]["at"], signed[0]["at"] + 2), (number, signed))
    for it in e["verdict"]:
        if it["reason"] in ("equivocation", "bad_encoding") and len(grouped(e["signed"], "slot")[it["slot"]]) < 2:
            yield case(False, "an honest builder is blamed", it)


@promise("V20", "`sampled` is true only with every sample, and `unproven` is said only with them")
def v20(e: Evidence) -> Cases:
    # An earlier version, which is being upgraded, has no such field.
    for it in (it for it in e["verdict"] if "sampled" in it):
        has_all, needs_all = it["header"] and not it["missing_samples"], it["available"] or it["reason"] == "unproven"
        yield case(has_all if it["sampled"] else not needs_all, it["reason"], it)


@promise("V21", "of the builders with one key only the announced one signs, and it does so if it was left in peace")
def v21(e: Evidence) -> Cases:
    for number, slot in e.slots.items():
        if slot["label"] == "a builder with a standby":
            signers = [it["member"] for it in e.signed[number]]
            may_miss = not signers and not e.is_steady(slot["builder"], slot)
            yield case(signers == [slot["builder"]] or may_miss, "", (slot, signers), not signers and e.is_busy(slot))


@promise("V22", "B1 to B5 hold by stake, and at the chain's own timing")
def v22(e: Evidence) -> Cases:
    return (it for cases in (b1, b2, b3, b4, b5) if e.plan["play"] in ("stakes", "timing") for it in cases(e))
