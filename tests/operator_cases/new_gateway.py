"""A new archive begins at the chain's current slot, as the guide says. Its gateway denies no put of the last hour.

Its consensus client sends the hour's earlier decisions only a slot after the gets have come.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import by_hand
from fleet import Fleet, Member
from harness import call, check, passed, run, wait_for
from rollup import NEVER_PUT, get_all, put_batches

fleet = Fleet(size=4, meet_first=True)
chain, batches = fleet.chain, put_batches(fleet.gateways[0], 2)
fleet.wait_slots(3)
nodes = [node.port for node in fleet.nodes[:2]]
new = Member("new", by_hand.configure_gateway("new", 4, nodes, 'location = "new.archive"'), "gateway")
ended = run("begin-ledger", "--config", "new.toml", "--first-slot", len(chain.decisions) - 1)
check(ended.returncode == 0, "its ledger begins after the puts")
chain.forgetful = frozenset([new.api])
new.start()
chain.add(new.api)
wait_for("it is ready", lambda: new.health() == 200)
fleet.wait_slots()
time.sleep(1)
gets = ThreadPoolExecutor().submit(get_all, new, batches)
chain.forgetful = frozenset()
answers = gets.result()
check(answers == {200: len(batches)}, f"THE POINT: it serves the puts from before its ledger: {answers}")
check(call(new.port, NEVER_PUT)[0] == 404, "and denies what was never put")
passed()
