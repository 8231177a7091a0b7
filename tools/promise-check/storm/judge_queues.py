"""The promises about durable puts and namespaces. The truth is in the accepted blobs, as their custodians gave them."""

from collections import Counter
from itertools import pairwise
from math import inf

from cases import Cases, Entry, Evidence, case, grouped, promise

MARKER = b"LkNS"


def listing(e: Evidence, slot: int, namespace: str | None) -> list[str]:
    """A namespace's commitments in a slot, by spec/rollups.md."""
    reads = e.accepted_reads(slot) if slot in e.accepted else []
    run, firsts, listed = None, dict[str, str](), []
    for digest, offset, length, _ in reads[0]["payloads"] if reads else []:
        if not length:
            raw = bytes.fromhex(digest)
            run = raw[len(MARKER) :].rstrip(b"\0").decode() if raw.startswith(MARKER) else None
            continue
        firsts.setdefault(digest, f"0x014c00{slot:016x}{e.accepted[slot][2:]}{offset:08x}{length:08x}{digest}")
        if run == namespace:
            listed.append(firsts[digest])
    return list(dict.fromkeys(listed))


def taken(e: Evidence) -> dict[str, list[Entry]]:
    """The calls that each durable put was taken with, in the order of their first ones."""
    return grouped((it for it in e["durable put"] if it["status"] in (200, 202)), "keccak")


def reports(e: Evidence, status: str) -> dict[str, list[Entry]]:
    """The answers that gave each put that status, oldest first."""
    answers = sorted(e["durable put"] + e["put status"], key=lambda it: it["at"])
    return grouped((it for it in answers if it["answer"].get("status") == status), "keccak")


@promise("D1", "a put that got a 202 ends as published, and every gateway on its archive says so")
def d1(e: Evidence) -> Cases:
    asked = grouped(e["put status"], "keccak")
    for digest, (put, *_) in taken(e).items():
        lost = [it for it in asked[digest] if it["status"] == 404 and it["gateway"] == put["gateway"]]
        ends = {it["answer"].get("status") for it in asked[digest] if it["why"] == "sweep"}
        if lost or e["end"]:
            yield case(not lost and ends == {"published"}, "404" if lost else str(ends), (lost[:1], put))


@promise("D2", '"published" names its place in an accepted blob, in its namespace, and stays')
def d2(e: Evidence) -> Cases:
    offers, asked = grouped(e["durable put"], "keccak"), grouped(e["put status"], "keccak")
    for digest, (first, *_) in reports(e, "published").items():
        slots = [it[0] for it in e.places[digest] if e.decisions[it[0]]["at"] <= first["at"]]
        put, commitment = offers[digest][0], first["answer"]["commitment"]
        is_listed = any(commitment in listing(e, it, put["namespace"]) for it in slots)
        yield case(is_listed and all(it[3] == put["sha256"] for it in e.places[digest]), "not there", first)
        for it in offers[digest] + asked[digest]:
            if it["began"] > first["at"] and it["status"] in (200, 202, 404):
                is_same = it["status"] == 200 and it["answer"].get("commitment") == commitment
                yield case(is_same, f"a later {it['kind']} says {it['status']}", (it, first))


@promise("D3", "one client's durable puts into one namespace are published once, in the order of their 202s")
def d3(e: Evidence) -> Cases:
    offers = grouped(e["durable put"], "keccak")
    yield from (case(len(e.places[it]) == 1, "twice", (e.places[it], offers[it])) for it in offers if e.places[it])
    published = [it[0] for digest, it in taken(e).items() if e.places[digest]]
    for lane in grouped(published, "sender", "gateway", "namespace").values():
        for earlier, later in pairwise(lane):
            places = [e.places[it["keccak"]][0][:2] for it in (earlier, later)]
            yield case(places[0] < places[1], "out of order", (places, earlier, later))


@promise("D4", "a gateway gives no durable put up by itself, and its calls get the documented answers")
def d4(e: Evidence) -> Cases:
    # No play abandons a put, corrects a ledger or starts from an earlier version's queue.
    for it in e["durable put"] + e["put status"]:
        if it["status"] in (200, 202):
            status = it["answer"].get("status")
            yield case(status in ("queued", "unknown", "published"), f"the status {status}", it)
    for it in e["durable put"]:
        is_taken = it["status"] in (200, 202) and it["answer"]["id"] == "0x00" + it["keccak"]
        is_refused = it["status"] == 503 and it["retry_after"]
        is_down = it["status"] == 0 and e.is_away(it["gateway"], it["began"] - 3, it["at"])
        yield case(is_taken or is_refused or is_down, f"put: {it['status']}", it, it["status"] <= 0 and e.was_busy(it))
    for digest, answers in reports(e, "queued").items():
        for it in answers if e.places[digest] else []:
            slot = e.places[digest][0][0]
            yield case(
                slot >= int(it["answer"]["expected_slot"] or 0),
                f"before the slot that a {it['kind']} named",
                (slot, it),
            )


@promise("D5", "a blob that is half empty has something of each gateway that has been left in peace with queued puts")
def d5(e: Evidence) -> Cases:
    capacity = (e.plan["network"]["grid"] // 2) ** 2 * 512
    for gateway, puts in grouped((it[0] for it in taken(e).values()), "gateway").items():
        for number, slot in [it for it in e.slots.items() if it[0] in e.accepted and e.accepted_reads(it[0])]:
            since, length = slot["start"] - 3 * e.slot_s, e.accepted_reads(number)[0]["length"]
            # A builder may be keeping blobs to an eighth.
            has_room = length < capacity / 16 or capacity / 8 < length < capacity / 2
            is_struck = any(e.faults(it, since, slot["start"]) for it in (gateway, slot["builder"]))
            due = [it for it in puts if it["at"] < since]
            ends = [min((it[0] for it in e.places[put["keccak"]]), default=inf) for put in due]
            waiting = [it for it in ends if it >= number]
            if waiting and not is_struck and not e.is_chain_slow(since, slot["start"]):
                shown = f"slot {number} has {length} bytes, and {gateway} has {len(waiting)} puts waiting"
                yield case(number in waiting or not has_room, "passed over", shown, e.is_busy(slot, gateway))


@promise("N1", "a listing is what the accepted blob has in that namespace, and none comes before the decision")
def n1(e: Evidence) -> Cases:
    for it in e["listing"] + [it for it in e["asked listing"] if it["status"] == 200]:
        said, slot = it["answer"], int(it["answer"]["slot"])
        numbers = range(int(said["first_slot"]), slot + 1)
        is_decided = any(one["slot"] >= slot and one["at"] <= it["at"] for one in e["decision"])
        hides_none = it.get("slot", slot) in numbers and not any(one in e.all_slots for one in numbers[:-1])
        is_true = (said["header"], said["commitments"]) == (e.accepted.get(slot), listing(e, slot, it["namespace"]))
        if e["end"] or e.reads[slot]:
            yield case(is_decided and hides_none and is_true, it["kind"], it)
    for it in e["asked listing"]:
        allowed = [200] if it["why"] == "sweep" else [0, 200, 425, 503]
        yield case(it["status"] in allowed, f"{it['why']}: {it['status']}", it)


@promise("N2", "a stream has every slot and every payload once and in order, wherever it is resumed")
def n2(e: Evidence) -> Cases:
    streams = grouped(e["listing"], "follower")
    for follower in e["follower"]:
        events, last = streams[follower["follower"]], -1
        for it in events:
            said = it["answer"]
            yield case(last + 1 == int(said["first_slot"]) <= int(said["slot"]) == int(it["id"]), "a gap", (last, it))
            last = int(said["slot"])
        got = [one for it in events for one in it["answer"]["commitments"]]
        twice = [digest for digest, times in Counter(it[-64:] for it in got).items() if times > 1]
        yield case(not twice, "a payload twice", (twice[:3], follower))
        for end in e["followed"] if e["end"] else []:
            owed = [one for it in e.accepted if it <= last for one in listing(e, it, follower["namespace"])]
            yield case(got == owed, "other payloads than the blobs have", follower)
            yield case(last >= end["slot"], "stuck", (last, follower))
