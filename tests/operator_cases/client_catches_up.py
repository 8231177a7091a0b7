"""Syncs take 300 ms. A client is back after six minutes, and sends what it missed. The live slot is decided in time."""

# Runs alone, because the node leaves only 150 ms to spare.

import json
import os
import time
from unittest import mock

from fleet import lone_node
from harness import about, check, folder, passed, wait_for
from upsets import (
    Companion,
    allow_sync_faults,
    made_up_slot,
    note_syncs,
    set_clock,
    set_syncs,
    sleep_until,
    start_with_clock,
    syncs_of,
    verdict_of,
)

allow_sync_faults()
others = [{"validator": str(number), "key": "0x" + os.urandom(32).hex()} for number in range(2, 6)]
builder = {**others[0], "address": "127.0.0.1:9"}
peers = [{"validator": it["validator"], "address": "127.0.0.1:9"} for it in others]


def check_verdict(number, missed):
    """The client is back 3 s before the live slot starts."""
    companion = Companion()
    (folder / "peers.json").write_text(json.dumps([*peers, about(companion.member.port)["contact"]]))
    node = lone_node(number, 6, 'peers_file = "peers.json"')
    # The clock stands in for the wait: the node joins seven minutes ago.
    start_with_clock(node, -420)
    node.api.fence.started_us -= 420e6
    companion.join(node, others)
    with mock.patch("time.time", return_value=time.time() - 420):
        node.api.join(lambda: (companion.sets, []))
    wait_for("the node has joined", lambda: any(it["message"] == "joined the chain" for it in node.log()), 5)
    set_clock(node, 0)
    set_syncs(node, delay_ms=300)
    note_syncs(node)
    start = time.time() + 3
    slots = [made_up_slot(100 - age, start - 12 * age, [number], builder) for age in range(missed, -1, -1)]
    for slot in slots:
        companion.announce(node, slot)
        time.sleep(0.005)
    sleep_until(start)
    wait_for("it has a verdict", lambda: isinstance(verdict_of(node, slots[-1]), dict), 20)
    after_s = wait_for("which is timed", lambda: node.metric('verdict_seconds_sum{verdict="unavailable"}'))
    syncs = len(syncs_of(node, "log"))
    check(syncs == 1, f"with {missed} to make up, only the live slot takes a sync: {syncs}")
    check(after_s <= 4, f"its verdict is in time: at {after_s:.2f} s")
    companion.member.kill(wipe=True)
    (folder / f"{companion.member.name}.key").unlink()


check_verdict(0, missed=1)
check_verdict(1, missed=30)
passed()
