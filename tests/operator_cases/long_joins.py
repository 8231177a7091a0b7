"""A client joins twice with more than an hour of slots, and another sends its older sets after the join."""

import os
import time

from fleet import lone_node
from harness import check, passed, wait_for
from upsets import made_up_slot

COUNT = 400
others = [{"validator": str(number), "key": "0x" + os.urandom(32).hex()} for number in range(2, 6)]
builder, now = {**others[0], "address": "127.0.0.1:9"}, time.time()
slots = [made_up_slot(number, now - 12 * (COUNT - number), [2], builder) for number in range(COUNT)]


def start(number):
    node = lone_node(number, 6)
    node.start()
    validators = [node.api.identity(), *others]
    return node, [{"first_slot": str(first), "validators": validators} for first in range(0, COUNT, 10)]


def join(node, sets, slots):
    life = node.ask("/chain/v1/status")[1]["life"]
    return node.ask("/chain/v1/join", {"life": life, "validator_sets": sets, "slots": slots, "given": []})[0]


node, sets = start(0)
statuses = [join(node, sets, slots) for _ in range(2)]
check(max(statuses) < 300, f"to repeat a join is harmless: {statuses}")

node, sets = start(1)
statuses = [join(node, sets[-1:], slots[-10:])]
statuses += [node.ask("/chain/v1/validators", it)[0] for it in sets[10:-1]]
statuses += [node.ask("/chain/v1/slots", it)[0] for it in slots[100:-10]]
check(max(statuses) < 300, f"older sets and their slots may follow a join: {set(statuses)}")
wait_for("and the node then knows the whole hour", lambda: node.ask("/v1/slots/101")[0] == 200)
passed()
