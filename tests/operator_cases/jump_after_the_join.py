"""A newcomer's clock jumps ahead just after its join, and a slot starts 3 s later. It decides that one and the next."""

import os
import time
from unittest import mock

from fleet import lone_node
from harness import check, passed, wait_for
from upsets import Companion, made_up_slot, set_clock, sleep_until, start_of, start_with_clock, verdict_of

others = [{"validator": str(number), "key": "0x" + os.urandom(32).hex()} for number in range(1, 6)]
companion = Companion()
node = lone_node(0, 6, companion.discovery)
start_with_clock(node, -420)
companion.join(node, others)
with mock.patch("time.time", return_value=time.time() - 420):
    node.api.join(lambda: (companion.sets, []))
joined_at = time.time()
wait_for("the node has joined", lambda: any(it["message"] == "joined the chain" for it in node.log()), 5)
set_clock(node, 0)
builder = {**others[0], "address": "127.0.0.1:9"}
slot, later = (made_up_slot(100 + it, joined_at + 3 + 12 * it, [0], builder) for it in range(2))
companion.announce(node, slot)
sleep_until(start_of(later) - 8)
companion.announce(node, later)
wait_for("it has a verdict on the next slot", lambda: isinstance(verdict_of(node, later), dict), 30)
check(isinstance(verdict_of(node, slot), dict), "and on the first")
passed()
