"""A gateway's only node makes no report on the chain, or reports on another chain. The gateway gives no Keccak 404.

A generic commitment needs no report, and one of another layer needs not even the ledger.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import call, check, need, passed

need(modules=["blake3", "cryptography", "Crypto"])
from scripted import Network, bundle

network, payload = Network(16), os.urandom(5000)
blob, [offset] = bundle(payload)
grid = network.grid(0, blob)
network.run_chain([(grid, network.votes(grid))])
network.wait_until_decided(0)
port, never_put, generic = network.gateway.port, "/get/0x00" + "11" * 32, f"/get/{grid.commitment(offset, payload)}"

check(call(port, generic) == (200, payload), "what was published is served")
check(call(port, never_put)[0] == 404, "while the node reports, what was not gets 404")
foreign = network.about()["network"] | {"chain": "0x" + "22" * 32}
for name, change in ("no report", {"progress": None}), ("a report on another chain", {"network": foreign}):
    network.about_changes = change
    keccak = ThreadPoolExecutor().submit(call, port, never_put)
    check(call(port, generic[:-64] + "11" * 32)[0] == 404 and not keccak.done(), "a generic one gets 404 at once")
    status, answer = keccak.result()
    check(status == 503 and b"gateway.nodes" in answer, f"THE POINT: with {name}, Keccak gets {status}, {answer!r}")
status, answer = call(port, "/get/0x010c" + "33" * 40)
check(status == 404 and b"another layer" in answer, f"another layer's commitment gets {status}, {answer!r}")
check(call(port, "/get/0x014c00" + "33" * 40)[0] == 400, "and a malformed one of this layer gets 400")
passed()
