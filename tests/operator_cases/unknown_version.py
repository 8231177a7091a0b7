"""The chain names a version of the protocol that nobody has. All warn ahead of time, and then abstain."""

import json
import os
import socket

from fleet import Fleet
from harness import about, call, check, passed, run, wait_for

fleet = Fleet(size=12)
node, members = fleet.nodes[1], [fleet.builder, *fleet.nodes]


def health(member):
    return json.loads(call(member.port, "/health")[1])


def logged(member, words):
    return [line for line in member.log() if words in line["message"]]


host, port = about(node.port)["contact"]["address"].split(":")
with socket.socket(type=socket.SOCK_DGRAM) as peer:
    for sender in [999] + [3] * 5:
        peer.sendto(bytes([2, 0]) + sender.to_bytes(4, "little") + os.urandom(40), (host, int(port)))
wait_for("a peer's other version is counted", lambda: node.metric('dropped_total{cause="unknown_version"}') == 5)
[line] = wait_for("and logged once", lambda: logged(node, "a peer speaks"))
check((line["version"], line["peer"]) == (2, 3) and not node.metric("upgrade_needed"), "and is not believed")

payload = os.urandom(5000)
old_slot = int(fleet.put(payload)[8:24], 16)
fleet.wait_slots()
first_slot = fleet.slots_run + 2
with fleet.chain.changed:
    fleet.chain.sets.append({**fleet.chain.sets[0], "first_slot": str(first_slot), "version": "200"})
    fleet.chain.changed.notify_all()
wait_for("everybody asks for an upgrade", lambda: all(logged(it, "upgrade this program") for it in members))
check(all(it.metric("upgrade_needed") for it in members), "in its metrics too")
check({(it["code"], it["upgrade_by_slot"]) for it in map(health, members)} == {(200, str(first_slot))},
      "and names the slot, but is still ready")

wait_for("that slot is over", lambda: fleet.slots_run > first_slot)
check(fleet.chain.decisions[str(first_slot - 1)]["accepted"], "the one before it had a blob")
check(first_slot not in fleet.chain.votes, "nobody has voted on it")
check({it.ask(f"/chain/v1/verdicts/{first_slot}")[0] for it in fleet.nodes} == {404}, "or has a verdict")
check(all(line["slot"] < first_slot for line in logged(fleet.builder, "published")), "nor was anything published")
check({it.health() for it in members} == {503} and health(node)["abstaining"] == "unknown_version", "nobody is healthy")

reader = ["get", "--node", f"127.0.0.1:{node.port}", "--slot"]
check(b"must be upgraded" in run(*reader, first_slot).stderr, "a reader of that slot is told to upgrade")
check(payload in run(*reader, old_slot).stdout, "and earlier blobs are still served")
passed()
