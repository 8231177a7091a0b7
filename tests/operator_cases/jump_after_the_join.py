"""A newcomer's clock jumps ahead just after its join, and a slot starts 3 s later. It decides that slot."""
# known bug runtime-35: FAILED: it has a verdict

import os
import time
from unittest import mock

from fleet import lone_node
from harness import passed, wait_for
from upsets import made_up_slot, set_clock, start_with_clock, verdict_of

others = [{"validator": str(number), "key": "0x" + os.urandom(32).hex()} for number in range(1, 6)]
node = lone_node(0, 6)
start_with_clock(node, -420)
with mock.patch("time.time", return_value=time.time() - 420):
    node.api.join(lambda: ([{"first_slot": "0", "validators": [node.api.identity(), *others]}], []))
joined_at = time.time()
wait_for("the node has joined", lambda: any(it["message"] == "joined the chain" for it in node.log()), 5)
set_clock(node, 0)
slot = made_up_slot(100, joined_at + 3, [0], {**others[0], "address": "127.0.0.1:9"})
node.api.call("/chain/v1/slots", slot)
wait_for("it has a verdict", lambda: isinstance(verdict_of(node, slot), dict), 12)
passed()
