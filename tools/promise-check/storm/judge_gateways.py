"""The promises about puts, gets and proofs."""

import re
from collections.abc import Iterator
from itertools import pairwise

from cases import FEW_S, GET_S, SLOW_S, Cases, Entry, Evidence, case, grouped, promise
from record import place_of


@promise("G1", "a put is confirmed only after the chain accepted a blob that has it where its commitment says")
def g1(e: Evidence) -> Cases:
    for put in e["put"]:
        if put["status"] == 200:
            places = [
                it for it in e.places[put["keccak"]] if e.decisions[it[0]]["at"] <= put["at"] and it[3] == put["sha256"]
            ]
            if place := place_of(put["commitment"]):
                places = [it for it in places if it[:3] == (place["slot"], place["offset"], place["length"])]
                places = (
                    places
                    if e.accepted.get(place["slot"]) == place["header"] and place["keccak"] == put["keccak"]
                    else []
                )
            yield case(places and (place or put["commitment"] == "00" + put["keccak"]), "", put)


def owed_gets(e: Evidence) -> Iterator[tuple[Entry, bool]]:
    """Gets of confirmed payloads, with whether they are on the gateway's archive. Others are owed only for the hour."""
    for get in e["get"] + e["proof"]:
        place, archive = place_of(get["commitment"]), e.members[get["gateway"]]["archive"]
        puts = [it for it in e.confirmed(get) if not place or it["commitment"] == get["commitment"]]
        if puts:
            slot = place["slot"] if place else max((it[0] for it in e.places[puts[0]["keccak"]]), default=None)
            is_own = any(e.members[it["gateway"]]["archive"] == archive for it in puts)
            is_young = slot is not None and get["at"] < e.all_slots[slot]["start"] + e.custody_s
            if is_own or is_young or archive == "all":
                yield get, is_own


def refusal(e: Evidence, get: Entry, is_own: bool) -> str:
    if "gateway.nodes" in e.members[get["gateway"]]["settings"]:
        return "beside a lying node"
    return f"{'its' if is_own else 'another'} archive: " + re.sub(r"\d+\b", "N", get.get("error", "")[24:-3])


@promise("G2", "with the builders gone and all faults over, every gateway gives all that it owes")
def g2(e: Evidence) -> Cases:
    for get, is_own in owed_gets(e):
        if get.get("why") == "sweep":
            yield case(get["status"] == 200, refusal(e, get, is_own), get)


@promise("G3", "a gateway that has been left in peace gives what it owes at once, and a proof of it")
def g3(e: Evidence) -> Cases:
    for get, is_own in owed_gets(e):
        is_excused = e.faults(get["gateway"], get["began"] - GET_S, get["at"]) or e.in_trouble(
            get["began"] - e.slot_s, get["at"]
        )
        if get["status"] == 200 or not is_excused:
            yield case(get["status"] == 200, refusal(e, get, is_own), get)


@promise("G4", "a get gives the bytes that were put, and only of what the chain accepted")
def g4(e: Evidence) -> Cases:
    for get in e["get"] + e["proof"]:
        if get["status"] == 200:
            digest = get["commitment"][-64:]
            places = [it for it in e.places[digest] if e.decisions[it[0]]["at"] <= get["at"] and it[3] == get["sha256"]]
            yield case(places and all(it["sha256"] == get["sha256"] for it in e.puts[digest]), "", get)


@promise("G5", "404 is never said of a payload that had been confirmed, or accepted, when the question came")
def g5(e: Evidence) -> Cases:
    for get in e["get"] + e["proof"]:
        is_out = e.confirmed(get) or any(
            e.decisions[it[0]]["at"] < get["began"] for it in e.places[get["commitment"][-64:]]
        )
        if is_out and get["status"] > 0:
            yield case(get["status"] != 404, e.names(get["gateway"], get["began"], get["at"]), get)


@promise("G6", "a gateway that has been left in peace says 404 of what was never put")
def g6(e: Evidence) -> Cases:
    for get in e["get"]:
        is_excused = e.faults(get["gateway"], get["began"] - FEW_S, get["at"]) or e.in_trouble(
            get["began"] - e.slot_s, get["at"]
        )
        if get["why"] == "never put" and (get["status"] == 404 or not is_excused):
            yield case(get["status"] == 404, re.sub(r"\d+,", "N,", get.get("error", "")), get)


@promise("G7", "a put takes at most 16 s in peace, and a running gateway answers every call")
def g7(e: Evidence) -> Cases:
    for put in e["put"]:
        near = [it for it in e.slots.values() if put["began"] - 3 * e.slot_s < it["start"] < put["at"] + 1]
        is_calm = not any(it["began"] < put["at"] and it["at"] > put["began"] - FEW_S for it in e.all_faults)
        is_calm &= all(it["slot"] in e.accepted for it in near) and not e.is_chain_slow(put["began"] - FEW_S, put["at"])
        # A lying node may slow a gateway.
        is_calm &= "gateway.nodes" not in e.members[put["gateway"]]["settings"]
        if (
            is_calm
            and put["sender"] == "modest"
            and put["at"] < min(it["at"] for it in e["fault"][:1] + e["overload"] + e["machine"][-1:])
        ):
            yield case(put["status"] == 200 and put["at"] - put["began"] <= 16, "in peace", put, e.was_busy(put))
    for it in e["put"] + e["get"] + e["proof"]:
        if not it.get("is_abandoned") and not e.is_away(it["gateway"], it["began"] - 3, it["at"]):
            is_answered, took_s = it["status"] > 0, it["at"] - it["began"]
            is_busy = is_answered and took_s > 66 and e.was_busy(it)
            yield case(is_answered and took_s <= 66, f"{it['kind']}: {it['status']}", it, is_busy)


@promise("G8", "one put is published once, however late the decisions")
def g8(e: Evidence) -> Cases:
    for digest, puts in e.puts.items():
        if len(puts) == 1 and (places := e.places[digest]):
            first, last = (e.all_slots[it[0]] for it in (places[0], places[-1]))
            faults = e.names(puts[0]["gateway"], puts[0]["began"], last["start"])
            # Only late decisions are promised to be harmless. An offer can also be late by a pause or a wrong clock.
            if len(places) == 1 or not re.search("pause|clock|cut", faults):
                yield case(len(places) == 1, faults, (first["slot"], last["slot"], puts))


@promise("G9", "a proof verifies against the chain's validator set")
def g9(e: Evidence) -> Cases:
    return (case(it["exit"] == 0, "", it) for it in e["proof"] if it["status"] == 200)


@promise("G10", "statuses are as documented, and a refused put has Retry-After")
def g10(e: Evidence) -> Cases:
    for it in e["put"]:
        yield case(
            it["status"] in (-1, 0, 200) or (it["status"] == 503 and it["retry_after"]), f"put: {it['status']}", it
        )
    for it in e["get"] + e["proof"]:
        yield case(it["status"] in (-1, 0, 200, 404, 503), f"get: {it['status']}", it)


@promise("G11", "a busy key gets no modest one refused, and the largest payload is not starved")
def g11(e: Evidence) -> Cases:
    for overload in e["overload"]:
        for put in e["put"]:
            if put["sender"] == "modest":
                cause = "before the overload" if put["at"] < overload["at"] else "beside a hog"
                yield case(put["status"] == 200, cause, put)
        yield case(any(it["sender"] == "reader" and it["status"] == 200 for it in e["put"]), "the largest", None)


@promise("G12", "an archive that was damaged or went back is mended, also if nobody asks it while custody lasts")
def g12(e: Evidence) -> Cases:
    for get, is_own in owed_gets(e):
        harm = [it["what"] for it in e.faults(get["gateway"], 0, get["began"]) if it["what"].startswith("archive")]
        if is_own and harm and get.get("why") in ("sweep", "forgotten"):
            yield case(get["status"] == 200, f"{get['gateway']}: {harm[-1]}", get)


@promise("G15", "a gateway that keeps everything gives it after custody has ended")
def g15(e: Evidence) -> Cases:
    for get, _ in owed_gets(e):
        if e.members[get["gateway"]]["archive"] == "all" and get.get("why") == "sweep":
            if get["began"] > e.confirmed(get)[0]["at"] + e.custody_s:
                yield case(get["status"] == 200, get.get("error"), get)


@promise("G16", "liars and dead nodes in `gateway.nodes` cause no wrong answer, and no lasting 503")
def g16(e: Evidence) -> Cases:
    misled = [name for name, it in e.members.items() if "gateway.nodes" in it["settings"]]
    return (it for cases in (g2, g4, g5) if misled for it in cases(e) if it[2]["gateway"] in misled)


@promise("G13", "no put is confirmed by a gateway whose syncs or store have failed since before it came")
def g13(e: Evidence) -> Cases:
    for put in e["put"]:
        for fault in e.faults(put["gateway"], put["began"], put["began"]):
            if fault["what"] in ("failing syncs", "store is down") and len(e.puts[put["keccak"]]) == 1:
                yield case(put["status"] != 200 or put["at"] > fault["at"], "", (put, fault))


@promise("G18", "a gateway confirms each client's puts in the order in which they came")
def g18(e: Evidence) -> Cases:
    # A repeat is confirmed at once. The checker sees an order only in calls that are well apart.
    puts = [it for it in e["put"] if it["status"] == 200 and len(e.puts[it["keccak"]]) == 1]
    for line in grouped(sorted(puts, key=lambda it: it["began"]), "sender", "gateway").values():
        for first, second in pairwise(line):
            is_apart = second["began"] > first["began"] + SLOW_S
            if is_apart and not e.faults(first["gateway"], first["began"], first["at"]):
                yield case(first["at"] < second["at"] + SLOW_S, "", (first, second), e.was_busy(first))
