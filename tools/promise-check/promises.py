"""The promises. Each yields its cases, as (whether it held, the evidence); none means "not observable"."""

import math
import struct

from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from record import DEADLINE_S, NO_ANSWER, SLOT_S, place_of

PROMISES = []
# The documents give the first. The others are the checker's own.
OFFER_S, FEW_S, REPAIR_S, DELETE_S = 64, 15, 60, 60


def promise(name, words, is_deadline=False):
    def register(cases):
        PROMISES.append((name, words, is_deadline, cases))
        return cases

    return register


def probes(e, name):
    return ((it["got"] in it["allowed"], it) for it in e["probe"] if it["promise"] == name)


def is_disturbed(e, member, asked):
    return bool(e.faults(member, asked["began"] - FEW_S, asked["at"]))


def first_word(e, member, slot):
    """A member's first verdict or vote on a slot, if it was heard by the deadline."""
    return next((it for it in e.said[member, slot] if it["at"] <= slot * SLOT_S + DEADLINE_S), None)


@promise("1a", '"available" only with every sample there')
def sampled(e):
    for verdict in e["verdict"]:
        if verdict["available"]:
            yield not verdict["missing_samples"] and verdict["header"] is not None, verdict


@promise("1b", 'whatever anybody called "available" is one blob, which is read whole, always the same')
def retrievable(e):
    for slot in sorted(e.slots.keys() & {it["slot"] for it in e["blob"]}):
        headers = {it["header"] for name in e.members for it in e.said[name, slot] if it["available"]}
        versions = {it["sha256"] for it in e.blobs[slot,]}
        yield not headers or len(headers) == len(versions) == 1, (slot, headers, versions)


@promise("2a", "a steady member has a verdict by 4 s", is_deadline=True)
def decided(e):
    for slot in e.slots:
        for member in e.committee(slot):
            if e.is_steady(member, slot):
                yield first_word(e, member, slot) is not None, (member, slot, e.said[member, slot][:1])


@promise("2b", "no vote leaves after 4 s", is_deadline=True)
def votes_in_time(e):
    def may_delay(fault):
        """A member that is frozen or cut off hands over an earlier vote late."""
        return fault["what"] == "partition" or (fault["what"] == "pause" and fault["began"] > start)

    for vote in e["vote"]:
        start = vote["slot"] * SLOT_S
        is_in_time = vote["at"] <= start + DEADLINE_S
        if is_in_time or not any(map(may_delay, e.faults(vote["member"], start, start + DEADLINE_S))):
            yield is_in_time, vote


@promise("3a", "a verdict that was told or voted is on disk, and stays there")
def durable(e):
    denials = e.grouped(e["no record"], "member", "slot")
    for (member, slot), said in e.said.items():
        for first in said[:1]:
            forgotten = [
                it
                for it in denials[member, slot]
                if it["began"] > first["at"]
                and it["at"] - slot * SLOT_S < e.custody_s
                and not any(f.get("disk_lost") for f in e.faults(member, first["at"] - 1, it["at"]))
            ]
            yield not forgotten, (first, forgotten[:1])


@promise("3b", "a verdict never changes")
def unchanged(e):
    for key, said in e.said.items():
        if versions := {(it["available"], it["header"] if it["available"] else None) for it in said}:
            yield len(versions) == 1, (key, versions)


@promise("3c", "a node decides no slot before its start, nor one that it was joined with but the last, on a kept disk")
def decides_once(e):
    joins = e.grouped((it for it in e["told"] if it.get("is_first") and it["status"] == 204), "member")
    for event in e["verdict"] + e["vote"]:
        if event["how"] == "event":
            last = max((it["last"] for it in joins[event["member"],] if it["at"] < event["at"]), default=-1)
            faults = e.faults(event["member"], (event["slot"] - 1) * SLOT_S, event["at"])
            last -= not any(it.get("disk_lost") for it in faults)
            # The hosts' clocks may differ by what docs/validator.md allows.
            yield event["slot"] > last and event["at"] > event["slot"] * SLOT_S - 0.1, (event, last)


@promise("3d", 'only members vote, never for "unavailable", and their votes verify as documented')
def votes_verify(e):
    def unhex(text):
        return bytes.fromhex(text.removeprefix("0x"))

    domain = b"larkspur vote v1"
    for vote in e["vote"]:
        voted = [
            bytes([len(domain)]),
            domain,
            unhex(e.plan["network"]["chain"]),
            struct.pack("<QB", vote["slot"], 1),
            unhex(vote["header"] or ""),
        ]
        key = Ed25519PublicKey.from_public_bytes(unhex(e.members[vote["member"]]["key"]))
        try:
            key.verify(unhex(vote["signature"]), blake3(b"".join(voted)).digest())
        except InvalidSignature:
            yield False, vote
        else:
            yield vote["available"] and vote["validator"] in e.slots[vote["slot"]]["committee"], vote


def healthy_slots(e):
    """Those whose builder was steady, as were 95% of the validators."""
    for slot in e.slots:
        steady = [e.is_steady(it, slot) for it in e.validators(slot)]
        if slot not in e.plan["slow_slots"] and e.is_steady("builder", slot) and sum(steady) >= 0.95 * len(steady):
            yield slot


def on_time(e, voters_of):
    every = []
    for slot in healthy_slots(e):
        words = [first_word(e, it, slot) for it in voters_of(slot) if e.is_steady(it, slot)]
        every += (hits := [bool(it and it["available"]) for it in words])
        yield hits.count(False) <= math.ceil(len(hits) / 100), f"slot {slot}: {sum(hits)} of {len(hits)}"
    if every:
        yield sum(every) >= 0.99 * len(every), f"in all: {sum(every)} of {len(every)}"


@promise("4a", 'with an honest builder, 99% of the steady committee say "available" on time', is_deadline=True)
def committee_on_time(e):
    return on_time(e, e.committee)


@promise("4b", "and so do 99% of all steady validators", is_deadline=True)
def all_on_time(e):
    return on_time(e, e.validators)


@promise("5a", 'a blob that was called "available" is served for the whole span of custody')
def served(e):
    for read in e["blob"]:
        is_owed = read["slot"] in e.called_available and read["began"] < read["slot"] * SLOT_S + e.custody_s
        if is_owed and ("sha256" in read or not is_disturbed(e, "node0", read)):
            yield "sha256" in read, read


@promise("5b", "any part of a blob is read from the custodians alone, and never wrongly")
def any_part(e):
    for read in e["range"]:
        # A reader learns its peers from the first node.
        if "sha256" in read or not is_disturbed(e, "node0", read):
            yield read.get("sha256") == e.confirmed[read["commitment"]]["sha256"], read
    for sweep in e["sweep"]:
        if any(map(place_of, sweep["commitments"])):
            yield any(it["why"] == "sweep" for it in e["range"]), "no read with the builder gone came to an end"


@promise("5c", "a node with lost or damaged files gets them back, and is ready only then")
def repaired(e):
    for repair in e["repair"]:
        slots = {int(name.split(".")[0]) for name in repair["lacks"]} & e.accepted.keys()
        owed = [it for it in slots if repair["at"] < it * SLOT_S + e.custody_s]
        if repair["status"] == 200 or not e.faults(repair["member"], repair["began"] + 1, repair["at"]):
            yield repair["status"] == 200 and not owed, {**repair, "had": len(repair["had"])}


@promise("5d", "each validator has the rows and columns of every accepted blob on its disk", is_deadline=True)
def held(e):
    for disk in e["disk"]:
        if not e.faults(disk["member"], disk["at"] - REPAIR_S, disk["at"]):
            owed = {
                slot
                for slot in e.accepted
                if SLOT_S <= disk["at"] - slot * SLOT_S < e.custody_s and disk["member"] in e.validators(slot)
            }
            lacks = owed - (set(disk["columns"]) & set(disk["rows"]))
            yield not lacks, (disk["member"], disk["at"], lacks)


@promise("5e", "files are deleted once a span's worth of later slots have been announced", is_deadline=True)
def deleted(e):
    for disk in e["disk"]:
        if disk["at"] > e.custody_s + DELETE_S and not e.faults(disk["member"], disk["at"] - FEW_S, disk["at"]):
            oldest = min(disk["columns"] + disk["rows"], default=math.inf)
            later = sum(oldest < slot < disk["at"] / SLOT_S for slot in e.slots)
            yield later * SLOT_S <= e.custody_s + DELETE_S, disk


@promise("5f", "each custodian serves its whole row and columns for the span of custody, and never a wrong cell")
def each_serves(e):
    for audit in e["audit"]:
        is_right = not audit["wrong"] and audit["header"] in (None, e.accepted[audit["slot"]])
        is_excused = (
            audit["at"] > audit["slot"] * SLOT_S + e.custody_s
            or e.faults(audit["member"], audit["began"] - REPAIR_S, audit["at"])
            or e.faults("node0", audit["began"], audit["at"])
        )
        if not (is_right and audit["lacks"] and is_excused):
            yield is_right and not audit["lacks"], audit


@promise("G1", "a put is confirmed only after the chain accepted a blob that has it where its commitment says")
def in_a_blob(e):
    for commitment, put in e.confirmed.items():
        places = [it for it in e.places[put["keccak"], put["sha256"]] if e.decisions.get(it[0], put)["at"] <= put["at"]]
        if place := place_of(commitment):
            is_listed = (place["slot"], place["offset"], place["length"]) in places
            yield is_listed and e.accepted.get(place["slot"], place["header"]) == place["header"], (put, places)
        else:
            yield bool(places), put


@promise("G2", "no confirmed payload is lost: with the builder gone, every gateway that owes it gives it")
def never_lost(e):
    for sweep in e["sweep"]:
        last = {(it["gateway"], it["commitment"]): it for it in e["get"] if it["why"] == "sweep"}
        for key in ((name, it) for name in sweep["gateways"] for it in sweep["commitments"]):
            if key not in last or e.is_owed(last[key]):
                yield last.get(key, {}).get("status") == 200, last.get(key, key)


@promise("G3", "a get gives the bytes that were put, and nothing for what never was")
def right_bytes(e):
    for get in e["get"]:
        if get["why"] == "never put":
            yield get["status"] != 200, get
        elif get["status"] == 200:
            yield get["sha256"] == e.confirmed[get["commitment"]]["sha256"], get


@promise("G4", "404 is never said of a confirmed payload, however old")
def certain(e):
    return ((it["status"] != 404, it) for it in e.gets() + e["proof"] if it["status"] != NO_ANSWER)


@promise("G5", "commitments and statuses are as documented")
def formats(e):
    yield from probes(e, "statuses")
    for put in e["put"]:
        if put["status"] != 200:
            yield put["status"] in (NO_ANSWER, 503), put
        elif put["by_keccak"]:
            yield put["commitment"] == "00" + put["keccak"], put
        else:
            place = place_of(put["commitment"]) or {}
            yield (place.get("keccak"), place.get("length")) == (put["keccak"], put["length"]), put
    for get in e["get"] + e["proof"]:
        yield get["status"] in (NO_ANSWER, 200, 404, 503), get


@promise("G6", "a put takes at most 16 s in a healthy network, and is never offered beyond 64 s", is_deadline=True)
def prompt(e):
    for put in e["put"]:
        took_s = put["at"] - put["began"]
        if put["began"] < e.plan["calm_until"] - SLOT_S:
            yield put["status"] == 200 and took_s <= SLOT_S + DEADLINE_S, put
        elif not e.faults(put["gateway"], put["began"], put["at"]):
            yield took_s <= OFFER_S + SLOT_S + DEADLINE_S, put


@promise("G7", "a busy client crowds out neither modest ones nor the largest payload")
def fair(e):
    for put in e["put"]:
        if put["sender"].startswith("modest"):
            yield put["status"] != 429 and "more is waiting" not in put.get("error", ""), put
    if whales := [it for it in e["put"] if it["length"] == e["largest"][0]["bytes"]]:
        yield any(it["status"] == 200 for it in whales), whales


@promise("G7b", "a modest put does not lapse while a busy client of its gateway gets more than an equal share")
def shared(e):
    puts = e.grouped(e["put"], "gateway", "sender")
    for put in (it for it in e["put"] if it["sender"].startswith("modest")):
        is_cut_off = put["status"] == NO_ANSWER and e.faults(put["gateway"], put["began"], put["at"])
        if put["status"] == 200:
            yield True, put
        elif not is_cut_off and put["at"] - put["began"] >= OFFER_S - SLOT_S:
            own = [
                it for it in puts[put["gateway"], put["sender"]] if it["began"] < put["at"] and it["at"] > put["began"]
            ]
            busy = [it for it in puts[put["gateway"], "hog"] if put["began"] + SLOT_S < it["at"] < put["at"]]
            served = sorted(it["length"] for it in busy if it["status"] == 200)
            # A payload is never split, so the busy one may be ahead by its largest.
            yield sum(served[:-1]) <= sum(it["length"] for it in own), put


@promise("G8", "a gateway that owes a payload gives it, except for a few seconds after a fault", is_deadline=True)
def not_held_up(e):
    for get in e.gets():
        if e.is_owed(get) and not is_disturbed(e, get["gateway"], get):
            yield get["status"] == 200, get


@promise("G9", "a confirmed put has a proof, which two checkers pass, and which fails with one bit changed")
def proven(e):
    for proof in e["proof"]:
        if proof["status"] == 200:
            yield proof["exits"] == [0, 0, 1] and proof["sha256"] == e.confirmed[proof["commitment"]]["sha256"], proof
        elif e.is_on_its_archive(proof) and not is_disturbed(e, proof["gateway"], proof):
            yield False, proof


@promise("G10", "a gateway that has been left in peace says 404 of what was never put", is_deadline=True)
def denies(e):
    # A gateway may be unsure of a digest that starts like a published one.
    starts = {it["keccak"][:16] for it in e["put"]}
    for get in e["get"]:
        is_unlike = get["why"] == "never put" and get["commitment"][-64:-48] not in starts
        if is_unlike and not any(is_disturbed(e, it, get) for it in (get["gateway"], "node0")):
            yield get["status"] == 404, get


@promise("C", "the chain interface takes and refuses what it says")
def chain(e):
    yield from probes(e, "chain")
    for told in e["told"]:
        yield (
            told["status"] in (NO_ANSWER, 200, 204)
            or (told["status"] in (412, 503) and bool(e.faults(told["member"], told["at"] - FEW_S, told["at"]))),
            told,
        )


@promise("H", "/health says 206 before the join, and 200 with no lost slots on a member left in peace")
def health(e):
    yield from ((holds, it) for holds, it in probes(e, "health") if it["got"] != NO_ANSWER)
    for asked in (it for it in e["health"] if it["at"] >= 0):
        # A newcomer knows nobody until its set has been named.
        is_known = e.members[asked["member"]]["command"] != "node" or asked["member"] in e.validators(
            asked["at"] // SLOT_S
        )
        if is_known and not any(e.faults(it, asked["at"] - REPAIR_S, asked["at"]) for it in (asked["member"], "node0")):
            yield asked["status"] == 200 and not asked.get("lost_slots"), asked


@promise("O", "a second process and an unknown key are refused, SIGTERM is a clean stop, and nothing ends by itself")
def operator(e):
    yield from probes(e, "operator")
    yield from ((False, it) for it in e["exit"])


@promise("L", "on a devnet, the lab's own checks pass")
def lab(e):
    return probes(e, "lab")


@promise("K", "the checker itself ran to the end, stopped on no error, and announced slots in time")
def checker(e):
    yield bool(e["end"]) and not e["mishap"], e["mishap"]
    for told in e["told"]:
        if told["what"] == "slots" and e.is_steady(told["member"], told["slot"]):
            yield told["at"] < told["slot"] * SLOT_S - DEADLINE_S, told
