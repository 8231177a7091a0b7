"""The promises about the chain interface, operating and security, and those that a play probes."""

import re
from functools import partial

from cases import FEW_S, REPAIR_S, Cases, Entry, Evidence, case, label, promise


@promise("C2", "true input is taken, however it is repeated, delayed or ordered")
def c2(e: Evidence) -> Cases:
    for it in e["told"]:
        faults = e.faults(it["member"], it["began"] - 3, it["at"])
        is_restarted, is_behind = any(f.get("restarts") for f in faults), any("clock" in f["what"] for f in faults)
        is_right = (
            it["status"] in (200, 204)
            or (it["status"] in (412, 503) and is_restarted)
            or (it["status"] in (400, 401) and is_behind)
        )
        if it["status"] > 0:
            yield case(is_right, f"{it['what']}: {it['status']}", it)


@promise("C5", "each verdict of a node that was left in peace is an event")
def c5(e: Evidence) -> Cases:
    for (name, number), said in e.said.items():
        if said and not e.faults(name, e.all_slots[number]["start"] - e.slot_s, said[0]["at"]):
            yield case(any(it["how"] == "event" for it in said), "", said[0])


@promise("S6", "nothing is published that was put only at a gateway which no builder lists")
def s6(e: Evidence) -> Cases:
    for put in e["put"]:
        if not e.members[put["gateway"]].get("is_listed", True):
            yield case(not e.places[put["keccak"]], "", put)


def probed(name: str, e: Evidence) -> Cases:
    return (case(it["got"] in it["allowed"], it["what"], it) for it in e["probe"] if it["promise"] == name)


for name, words in {
    "C1": "every call of the chain interface needs a fresh token",
    "C3": "contradictions get 409, malformed input 400, and a node that is not joined says 412",
    "C4": "`missing` is the newest decision that a node lacks",
    "C7": "a slot with other seats than the draw by stake is refused",
    "E1": "a certificate has the root of the accepted blob's true listings",
    "E2": "once the signers are back, every accepted slot and every handover is certified, and no other slot",
    "G2b": "a confirmed put is in the archive's files after a power cut",
    "G4b": "a body that broke off is never published",
    "G8b": "a put that outlasts the gateway's patience is confirmed by repeating it",
    "G9b": "a proof in which one value is changed fails",
    "G10b": "wrong calls get the documented status",
    "G14": "a decision that contradicts the ledger gets 409",
    "G17": "every call needs a key, quotas hold, and a 503 is free",
    "G19": "a gateway that began empty gives what its sources have, keeps it, and denies what was never put",
    "O4b": "a process is soon ready after an upgrade, or once its link is up",
    "O5": "a second process, an unknown key, a readable key file and another's folder are refused",
    "O6b": "every process warns of a version that it lacks",
    "O7": "a reader gets no more than `link.up_mbit`",
    "S1": "junk harms no node",
    "S2": "an unproven address gets at most three times what it sent",
    "S4": "strangers do not touch a connection that has shown its key",
    "S5": "false and replayed hellos move nobody",
    "L1b": "the light client exits as documented",
    "L2": "both implementations take or refuse a changed proof alike",
    "want": "twenty lost requests cost a member no slot (not in the list)",
    "spec": "a node stops polling about a slot once that has ended (not in the list)",
}.items():
    promise(name, words)(partial(probed, name))


@promise("O1", "no process ends by itself, panics, or stops answering")
def o1(e: Evidence) -> Cases:
    for it in e["exit"]:
        # Status 2 is a refusal to start, which is right if the disk will not take a new folder.
        is_refusal = it["status"] == 2 and "failing syncs" in e.names(it["member"], it["at"] - 1, it["at"])
        # Of two processes with one key, one must end so.
        has_twin = "a standby beside" in e.names(it["member"], it["at"] - 1, it["at"])
        gives_way = it["status"] == 2 and has_twin and "another node has this key" in e.logs[it["member"]]
        yield case(is_refusal or gives_way, "exit", it)
    for name, log in e.logs.items():
        panic = re.search(r"panicked at (\S+).*\n?.*", log)
        yield case(not panic, panic and panic[1], panic and (name, panic[0]))
    for it in e["health"]:
        if it["at"] > e["slot"][0]["at"] and not e.is_away(it["member"], it["began"] - 5, it["at"]):
            yield case(it["status"] > 0, "no answer", it, e.was_busy(it))


@promise("O2", "SIGTERM ends a process with status 0, within 10 s for the disk")
def o2(e: Evidence) -> Cases:
    for it in e["stopped"]:
        if it["signal"] == 15:
            yield case(
                it["status"] == 0 and it["at"] - it["began"] < 12, e.names(it["member"], it["began"], it["at"]), it
            )


def lacks_builder(e: Evidence, health: Entry) -> bool:
    """Whether no builder lists that gateway, or one whose turn it lately was had a fault. The gateway must say so."""
    since = health["began"] - FEW_S
    builders = {it["builder"] for it in e["slot"] if since < it["at"] < health["at"]}
    return not e.members[health["member"]]["is_listed"] or any(e.faults(it, since, health["at"]) for it in builders)


@promise("O3", "/health is 200 on a member that has been left in peace for a minute (O3, O4)")
def o3(e: Evidence) -> Cases:
    for it in e["health"]:
        about, span = e.members[it["member"]], (it["began"] - REPAIR_S, it["at"])
        latest = next((slot for slot in reversed(e["slot"]) if slot["start"] < it["began"] - 2 * e.slot_s), None)
        if latest and it["status"] > 0 and (about["command"] != "node" or it["member"] in e.validators(latest)):
            if it["status"] == 200 or ("no builder is taking" in it["message"] and lacks_builder(e, it)):
                yield case(True, "", it)
            elif not e.faults(it["member"], *span) and not e.in_trouble(*span):
                earlier = e.faults(it["member"], 0, it["at"])
                was_ahead = any(fault["what"] == "clock ahead" for fault in earlier) and "too few" in it["message"]
                cause = re.sub(r"\d+", "N", it["message"]) + ", after its clock was ahead" * was_ahead
                yield case(False, cause, it, e.was_busy(it) and not was_ahead)


@promise("O6", "nobody takes part in a slot of an unknown version, and earlier slots are served meanwhile")
def o6(e: Evidence) -> Cases:
    for slot in [it for it in e.slots.values() if it["label"] == "unknown version"]:
        yield from (case(not e.said[it, slot["slot"]], "a verdict", (it, slot["slot"])) for it in e.validators(slot))
        yield case(not any(it["slot"] == slot["slot"] for it in e["signed"]), "a blob", slot["slot"])
    yield from (case(not it["lacks"], "an audit", it) for it in e["audit"] if it["why"] == "other version")


@promise("O8", 'a node that has moved says "available" again in the next slot or the one after')
def o8(e: Evidence) -> Cases:
    for move in [it for it in e.all_faults if it["what"] == "move"]:
        [name], slots = move["members"], [it for it in e.slots.values() if it["start"] > move["at"]][:2]
        said = [e.on_time(name, it) or {} for it in slots]
        shown = name, [it.get("reason") for it in said]
        yield case(any(it.get("available") for it in said), label(slots[0]), shown, e.is_busy(slots[1], name))


@promise("L1", "the light client gives the bytes that were put, also among liars")
def l1(e: Evidence) -> Cases:
    for it in e["light get"]:
        is_right = it["sha256"] == e.puts[it["commitment"][-64:]][0]["sha256"]
        yield case(is_right and not it["exit"], f"{label(e.all_slots[it['slot']])}: status {it['exit']}", it)


@promise("O9", "no process of so small a grid takes over 256 MiB")
def o9(e: Evidence) -> Cases:
    return (case(it["mib"][0] <= 256, "", (it["slot"], it["mib"])) for it in e["machine"])


@promise("S3", "no log has a key or a secret")
def s3(e: Evidence) -> Cases:
    secrets = [it.read_text().strip() for it in e.folder.glob("*.hex")]
    for name, log in e.logs.items():
        own = (e.folder / f"{name}.key").read_text().strip().removeprefix("0x")
        yield case(not any(it in log for it in [*secrets, own]), "", name)
