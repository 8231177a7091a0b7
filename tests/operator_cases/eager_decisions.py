"""A decision is taken the moment after a join, and a node asks only for decisions that it would take.

    eager_decisions.py [join | ask]
"""

import sys
import time

from fleet import lone_node
from harness import SLOT_S, check, passed

node, now = lone_node(0, 24), int(time.time())
node.start()
others = [{"validator": str(number), "key": f"0x{number:064x}"} for number in range(1, 24)]
validators = {"first_slot": "100", "validators": [node.api.identity(), *others]}
builder = {"validator": "1", "key": others[0]["key"], "address": "127.0.0.1:9"}


def slot(number):
    start = (now - SLOT_S * (400 - number)) * 1_000_000
    fields = {"randomness": f"0x{number:064x}", "committee": [], "builder": builder}
    return {"slot": str(number), "start_unix_us": str(start), **fields}


def decide(number):
    return node.ask("/chain/v1/decisions", {"slot": slot(number), "previous": str(number - 1), "accepted": None})


def restart_and_join(slots):
    node.kill()
    node.start()
    node.api.join(lambda: ([validators], slots))


if sys.argv[1:] != ["ask"]:
    statuses = set()
    for _ in range(100):
        restart_and_join([slot(399)])
        statuses.add(decide(399)[0])
    check(statuses == {200}, f"a decision straight after a join is taken, a hundred times: {statuses}")

restart_and_join([slot(101)])
time.sleep(1)
check(decide(101) == (200, {"missing": "100"}), "the node asks for the decision before")
check(decide(100) == (200, {"missing": None}), "but not for one whose validators it was never given")
check(node.metric("decision_gaps") == 0, "which is no gap that its client could fill")
passed()
