"""A gateway restarts with its clock 20 s slow, and is asked for others' puts before it has joined."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from fleet import Fleet
from harness import call, check, need, passed
from rollup import NEVER_PUT, check_served, get_all, put_batches
from upsets import faketime_library

need("faketime")
fleet = Fleet()
chain, slow = fleet.chain, fleet.add_gateway("slow")
fleet.wait_slots(2)
chain.unreachable = {slow.api}
slow.kill()
batches = put_batches(fleet.gateways[0], 28)

library = faketime_library()
slow.start(env={**os.environ, "LD_PRELOAD": library, "FAKETIME": "-20", "FAKETIME_DONT_FAKE_MONOTONIC": "1"})
asking = ThreadPoolExecutor().submit(get_all, slow, batches)
time.sleep(1)
chain.join(slow.api)
for decision in list(chain.decisions.values()):
    time.sleep(0.5)
    slow.api.call("/chain/v1/decisions", decision)
chain.unreachable = frozenset()
check(asking.result().keys() <= {200, 503}, f"decisions that come oldest first cause no 404: {asking.result()}")
check_served(slow, batches, "once it has them all")
check(call(slow.port, NEVER_PUT)[0] == 404, "and what was never put is 404")
passed()
