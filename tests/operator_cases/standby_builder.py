"""A second process has the builder's key. It signs nothing until the chain names its address, and then takes over."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import by_hand
from fleet import Fleet, Member
from harness import about, call, check, folder, passed, wait_for
from upsets import next_announcement

SIZE = 6
fleet = Fleet(size=SIZE, meet_first=True)
primary, chain = fleet.builder, fleet.chain
port = by_hand.configure("standby", SIZE, SIZE, about(fleet.nodes[0].port)["record"], up_mbit=100)
shutil.copy(folder / "builder.key", folder / "standby.key")
standby = Member("standby", port, "builder")
standby.start()
chain.add(standby.api)
wait_for("the standby knows the validators", lambda: standby.metric("peers") >= SIZE)


def published(builder: Member) -> set[int]:
    return {line["slot"] for line in builder.log() if line["message"] == "published a blob"}


def hand_over(builder: Member) -> None:
    """Has the chain name the address of `builder`, and checks that its first such slot has a blob."""
    chain.builder = {**chain.builder, **about(builder.port)["contact"]}
    wait_for(f"a slot names the {builder.name}", lambda: chain.slots[-1]["builder"] == chain.builder)
    first, payload = chain.slots[-1]["slot"], os.urandom(5000)
    check(call(fleet.gateways[0].port, f"/get/{fleet.put(payload)}") == (200, payload), "a put goes through")
    check(chain.decisions[first]["accepted"] and int(first) in published(builder), "and no turn was lost")


hand_over(standby)
hand_over(primary)

# The primary dies with a payload in its queue, and the chain fails over once that slot is empty.
lost = next_announcement(fleet)["slot"]
began, waiting = time.time(), ThreadPoolExecutor().submit(call, fleet.gateways[0].port, "/put", os.urandom(5000))
wait_for("the primary has a payload", lambda: primary.metric("builder_queued_bytes"))
primary.kill()
chain.builder = {**chain.builder, **about(standby.port)["contact"]}
check(waiting.result()[0] == 200, f"that very put is confirmed, after {time.time() - began:.1f} s")
check(not chain.decisions[lost]["accepted"] and int(lost) + 1 in published(standby), "at the cost of one turn")
check(not published(primary) & published(standby), "the two never signed in one slot")
check(all(node.api.call("/chain/v1/evidence") == [] for node in fleet.nodes), "and no node has evidence of that")
passed()
