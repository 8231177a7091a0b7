"""Syncs take 300 ms. A client is back after six minutes, and sends what it missed. The live slot is decided in time."""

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
    set_clock,
    set_syncs,
    sleep_until,
    start_of,
    start_with_clock,
    verdict_of,
)

allow_sync_faults()
others = [{"validator": str(number), "key": "0x" + os.urandom(32).hex()} for number in range(2, 6)]
builder = {**others[0], "address": "127.0.0.1:9"}
peers = [{"validator": it["validator"], "address": "127.0.0.1:9"} for it in others]


def verdict_after(number, missed):
    """A slot's seconds to its verdict, and whether that is in time. The client is back 3 s before it starts."""
    companion = Companion()
    (folder / "peers.json").write_text(json.dumps([*peers, about(companion.member.port)["contact"]]))
    node = lone_node(number, 6, 'peers_file = "peers.json"')
    # The clock stands in for the wait: the node joins seven minutes ago.
    start_with_clock(node, -420)
    companion.join(node, others)
    with mock.patch("time.time", return_value=time.time() - 420):
        node.api.join(lambda: (companion.sets, []))
    wait_for("the node has joined", lambda: any(it["message"] == "joined the chain" for it in node.log()), 5)
    # A step of the clock does not shorten a newcomer's first 8 s, so those must really pass.
    time.sleep(8)
    set_clock(node, 0)
    set_syncs(node, delay_ms=300)
    start = time.time() + 3
    slots = [made_up_slot(100 - age, start - 12 * age, [number], builder) for age in range(missed, -1, -1)]
    for slot in slots:
        companion.announce(node, slot)
        time.sleep(0.005)
    sleep_until(start)
    wait_for("it has a verdict", lambda: verdict_of(node, slots[-1]) != 404, 20)
    after_s = time.time() - start_of(slots[-1])
    companion.member.kill(wipe=True)
    (folder / f"{companion.member.name}.key").unlink()
    return after_s, node.metric('verdict_seconds_bucket{verdict="unavailable",le="4"}') > 0


after_s, is_in_time = verdict_after(0, missed=1)
check(is_in_time, f"with one slot to make up, its verdict comes at {after_s:.1f} s")
after_s, is_in_time = verdict_after(1, missed=30)
check(is_in_time, f"and with thirty it is in time too: it came at {after_s:.1f} s")
passed()
