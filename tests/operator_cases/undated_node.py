"""A gateway's only node is on loopback and sends no `Date`. The gateway gives no 404."""

import os

from harness import call, check, need, passed

need(modules=["blake3", "cryptography", "Crypto"])
from scripted import Network, bundle

network, payload = Network(16, tells_time=False), os.urandom(5000)
blob, [offset] = bundle(payload)
grid = network.grid(0, blob)
network.run_chain([(grid, network.votes(grid))])
network.wait_until_decided(0)
port, never_put = network.gateway.port, "/get/0x00" + "11" * 32

check(call(port, f"/get/{grid.commitment(offset, payload)}") == (200, payload), "what was published is served")
status, answer = call(port, never_put)
check(status == 503 and b"told this gateway the time" in answer, f"THE POINT: what was not gets {status}, {answer}")
passed()
