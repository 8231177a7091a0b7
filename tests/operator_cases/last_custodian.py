"""One custodian is left, with the whole blob on its disk. Those who ask *it* for the blob must get it.

With the argument `control` a second custodian stays up too.
"""

import sys

from fleet import Fleet
from harness import call, check, passed, run
from rollup import put_batches, slots_of

fleet = Fleet(size=6, gateways=2)
putter, survivor = fleet.gateways
batches = put_batches(putter, 1)
(commitment, batch), slot = next(iter(batches.items())), slots_of(batches)[0]
fleet.wait_slots(2)
for node in [putter, *fleet.nodes[3 if "control" in sys.argv else 2 :]]:
    node.kill()


def read(node):
    ended = run("get", "--slot", slot, "--timeout", 10, "--node", f"127.0.0.1:{node.port}")
    print(f"get --slot --node {node.name}: status {ended.returncode} {ended.stderr.decode().strip()}")
    return batch in ended.stdout


check(read(fleet.builder), "the survivor serves a reader that takes its peers from another process")
by_command, by_gateway = read(survivor), call(survivor.port, f"/get/{commitment}")
print("its own /get:", by_gateway[0], by_gateway[1][:100] if by_gateway[0] != 200 else "")
check(by_command and by_gateway == (200, batch), "and `get --slot --node SURVIVOR`, and its own gateway")
passed()
