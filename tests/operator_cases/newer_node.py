"""A later version adds a field to every object that its node serves. `get --slot` ignores them."""

import json
import os

from harness import call, check, need, passed, run

need(modules=["blake3", "cryptography", "Crypto"])
from scripted import Network, bundle, serve_http

network = Network(16)
grid = network.grid(0, bundle(os.urandom(3000))[0])
network.run_chain([(grid, network.votes(grid))])
network.wait_until_decided(0)


def newer(request):
    status, body = call(network.gateway.port, request.path)
    answer = json.loads(body, object_hook=lambda it: it | {"added": [1]})
    request.wfile.write(f"HTTP/1.0 {status} OK\r\n\r\n{json.dumps(answer)}".encode())


check(run("get", "--slot", 0, "--node", network.url).stdout == grid.blob, "control: the blob can be read")
ended = run("get", "--slot", 0, "--node", f"127.0.0.1:{serve_http(newer)}")
check(ended.stdout == grid.blob, f"and so it can through a newer node: {ended.stderr.decode()}")
passed()
