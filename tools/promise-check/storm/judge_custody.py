"""The promises about custody and reading."""

import re
from collections import Counter
from collections.abc import Callable

from cases import Cases, Entry, Evidence, case, grouped, label, promise
from judge_gateways import g2
from judge_verdicts import availables, b5


@promise("K2", 'columns are on disk at a "yes" or a `held`, and rows by the next slot: a power cut takes neither')
def k2(e: Evidence) -> Cases:
    for it in e["audit"]:
        slot = e.all_slots[it["slot"]]
        if it["why"] == "alone":
            faults = {f["what"] for f in e.faults(it["member"], slot["start"] - e.slot_s, it["cut_at"] - 0.01)}
            lacks = [line for line in it["lacks"] if line % 2 or it["owes_row"]]
            # A node that has said 200 since its syncs failed claims to have mended that.
            if not lacks or faults <= {"failing syncs"}:
                yield case(not lacks, " + ".join(faults) or "no other fault", it, e.disk_was_slow(it))


@promise("K3", "an accepted blob is read whole from the custodians, for its whole hour")
def k3(e: Evidence) -> Cases:
    for it in e["blob"]:
        slot = e.all_slots[it["slot"]]
        is_cut_off = e.faults(it["asked"], it["began"] - 15, it["at"]) or e.in_trouble(it["began"] - e.slot_s, it["at"])
        if it["slot"] in e.accepted and ("sha256" in it or it["why"] == "sweep" or not is_cut_off):
            yield case("sha256" in it, f"{label(slot)}: {it['why']}", it, it["why"] == "young" and e.was_busy(it))


@promise("K13", 'no reader says "no blob" of an accepted slot')
def k13(e: Evidence) -> Cases:
    return (case("no blob" not in it.get("error", ""), it["why"], it) for it in e["blob"] if it["slot"] in e.accepted)


@promise("K4", "no wrong cell, no other header than the accepted one, and a blob always reads the same")
def k4(e: Evidence) -> Cases:
    for it in e["audit"]:
        yield case(not it["wrong"] and it["header"] in (None, e.accepted[it["slot"]]), "audit", it)
    for slot in e.accepted:
        blobs = {it["sha256"] for it in e.accepted_reads(slot)}
        others = {(it["sha256"], it["length"]) for it in e.reads[slot] if "sha256" in it and it["sha256"] not in blobs}
        # Each other blob must be that of another header, which the builder was seen to sign.
        lengths = Counter(it["length"] for it in e.signed[slot])
        lengths.subtract(it["length"] for it in e.accepted_reads(slot)[:1])
        yield case(len(blobs) <= 1 and not Counter(length for _, length in others) - +lengths, "blob", slot)


@promise("K9", "a custodian that was given a rival header never serves it once it has the decision")
def k9(e: Evidence) -> Cases:
    for it in e["audit"]:
        if e.all_slots[it["slot"]]["label"] in ("two sides", "two headers"):
            yield case(it["header"] in (None, e.accepted[it["slot"]]), it["why"], it)


@promise("K5", "a node that says 200 and no lost slots after a fault holds its custody (K5, O3)")
def k5(e: Evidence) -> Cases:
    health = grouped(e["health"], "member", "began")
    for it in e["audit"]:
        if it["why"] == "ready" and not (it["lacks"] and e.faults(it["member"], it["ready_at"], it["at"])):
            if health[it["member"], it["ready_at"]][0]["lost_slots"] == "0":
                what = "its row" if it["lacks"] and not any(line % 2 for line in it["lacks"]) else "its columns"
                after = e.names(it["member"], it["ready_at"] - 15, it["ready_at"])
                yield case(not it["lacks"], f"lacks {what}", (after, it), e.disk_was_slow(it))


def audits_after(e: Evidence, is_meant: Callable[[Entry, str, Entry], object]) -> Cases:
    """The cases of B5 whose audit `is_meant`."""
    return (it for it in b5(e) if is_meant(it[2], it[2]["member"], e.all_slots[it[2]["slot"]]))


@promise("K6", "a wrong clock, a short list at the join or skipped numbers delete no custody")
def k6(e: Evidence) -> Cases:
    skips = [it["at"] for before, it in zip(e["slot"], e["slot"][1:]) if it["slot"] > before["slot"] + 1]

    def is_meant(audit: Entry, name: str, slot: Entry) -> object:
        faults = e.names(name, slot["start"], audit["at"])
        return re.search("clock|join_slots", faults) or any(slot["start"] < it < audit["at"] for it in skips)

    return audits_after(e, is_meant)


@promise("K7", "no line, blob or payload is gone after everything has stopped at once")
def k7(e: Evidence) -> Cases:
    stops = [it["began"] for it in e.all_faults if it.get("restarts") and len(it["members"]) == len(e.members)]
    if stops:
        yield from audits_after(e, lambda audit, _, slot: slot["start"] < stops[-1] and audit["why"] == "sweep")
        yield from (it for it in k3(e) if it[2]["why"] == "sweep")
        yield from g2(e)


@promise("K11", "a slot that was announced late, or only by its decision, is served all the same")
def k11(e: Evidence) -> Cases:
    def is_meant(_: Entry, name: str, slot: Entry) -> object:
        return re.search("loses an announcement|client is_mute|client lag_s", e.names(name, slot["at"], slot["at"]))

    return audits_after(e, is_meant)


@promise("K12", "a validator that has left serves its last blobs, and a newcomer its first")
def k12(e: Evidence) -> Cases:
    def is_meant(audit: Entry, name: str, slot: Entry) -> object:
        place, latest = e["slot"].index(slot), [it for it in e["slot"] if it["start"] < audit["at"]][-1]
        return name not in e.validators(latest) or name not in e.validators(e["slot"][max(0, place - 1)])

    return audits_after(e, is_meant)


@promise("K8", "no node gives up a slot while all accepted blobs can be read")
def k8(e: Evidence) -> Cases:
    for name, answers in grouped(e["health"], "member").items():
        lost = next((it for it in answers if it["lost_slots"] not in (None, "0")), None)
        if not any(name in it["malicious"] for it in e["slot"]):
            yield case(not lost, lost and e.names(name, lost["at"] - 30, lost["at"]), lost)


@promise("K10", "a blob that one honest node held can be read while that node lives, and after its handover")
def k10(e: Evidence) -> Cases:
    for verdict, slot, _ in availables(e):
        if verdict["ground"] == "held" and slot["is_withheld"] and slot["label"] != "holder dies":
            for it in e.reads[slot["slot"]]:
                if it["why"] in ("with its holder", "sweep"):
                    yield case("sha256" in it, f"{label(slot)}: {it['why']}", it)
