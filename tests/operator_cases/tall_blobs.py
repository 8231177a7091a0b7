"""With `blob_mib`, blobs of many squares pass, are read in whole and in part, and outlive restarts."""

import os

import by_hand
from fleet import Fleet, each
from harness import about, call, check, folder, passed, run, wait_for
from upsets import next_announcement

CAPACITY = 3 << 20
by_hand.TIMING, by_hand.LINK = "blob_mib = 3", "up_mbit = 200\ndown_mbit = 200"
fleet = Fleet(size=6, gateways=0, meet_first=True)
node = fleet.nodes[1]
check(about(node.port)["network"]["blob_mib"] == 3, "a node publishes the limit")


def give(slot: str, blob: bytes) -> int:
    token = {"Authorization": f"Bearer {fleet.builder.api.token()}"}
    return call(fleet.builder.port, f"/chain/v1/blobs/{slot}", blob, token)[0]


def read(slot: str, *options: str) -> bytes:
    return run("get", "--slot", slot, "--node", f"127.0.0.1:{node.port}", *options).stdout


blobs = {}
for length in [CAPACITY, 70_001]:
    slot = next_announcement(fleet)["slot"]
    fleet.chain.announce(fleet.builder.api, fleet.chain.slots[-1])
    blobs[slot] = os.urandom(length)
    check(give(slot, bytes(CAPACITY + 1)) == 413, "a blob over the limit is refused")
    check(give(slot, blobs[slot]) == 200, f"one of {length} bytes is taken")
    decision = wait_for("its slot is decided", lambda slot=slot: fleet.chain.decisions.get(slot))
    check(decision["accepted"] is not None, "the chain accepts it")
    check(read(slot) == blobs[slot], "a reader gets it")
    check(read(slot, "--range", "65000..70001") == blobs[slot][65_000:70_001], "or a part of it")

fleet.wait_slots()
for member in fleet.nodes:
    member.kill()
each(lambda member: member.start(), fleet.nodes)
fleet.join(fleet.nodes)
fleet.wait_until_ready(fleet.nodes)
check(all(read(slot) == blob for slot, blob in blobs.items()), "after a restart of all, both are read from disk")

config = folder / "node0.toml"
(folder / "tall.toml").write_text(config.read_text().replace("blob_mib = 3", "blob_mib = 33"))
refusal = run("node", "--config", "tall.toml")
check(refusal.returncode == 2 and b"network.blob_mib" in refusal.stderr, "a limit that no grid holds is refused")
passed()
