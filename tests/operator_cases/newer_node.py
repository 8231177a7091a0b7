"""A later version adds a field to every object that its node serves. `get --slot` ignores them.

A node may not have been told the slot's decision. Both readers do without it, if they are asked to.
"""

import json
import os

from harness import call, check, need, passed, run

need(modules=["blake3", "cryptography", "Crypto"])
from scripted import Network, bundle, light, serve_http

network = Network(16)
grid = network.grid(0, bundle(os.urandom(3000))[0])
network.run_chain([(grid, network.votes(grid))])
network.wait_until_decided(0)


def newer(request):
    status, body = call(network.gateway.port, request.path)
    answer = json.loads(body, object_hook=lambda it: it | {"added": [1]})
    request.wfile.write(f"HTTP/1.0 {status} OK\r\n\r\n{json.dumps(answer)}".encode())


def undecided(request):
    is_unknown = request.path.endswith("/decision")
    status, body = call(network.gateway.port, "/v1/slots/999/decision" if is_unknown else request.path)
    request.wfile.write(f"HTTP/1.0 {status} OK\r\n\r\n".encode() + body)


check(run("get", "--slot", 0, "--node", network.url).stdout == grid.blob, "control: the blob can be read")
ended = run("get", "--slot", 0, "--node", f"127.0.0.1:{serve_http(newer)}")
check(ended.stdout == grid.blob, f"and so it can through a newer node: {ended.stderr.decode()}")
url = f"http://127.0.0.1:{serve_http(undecided)}"
ended = run("get", "--slot", 0, "--node", url)
is_refused = ended.returncode == 1 and not ended.stdout and b"--any-header" in ended.stderr
check(is_refused, "without a decision, by default nothing is read")
for option in ["--any-header"], ["--header", "0x" + grid.id.hex()]:
    check(run("get", "--slot", 0, *option, "--node", url).stdout == grid.blob, f"but it is with {option[0]}")
check(light("get", grid.commitment(48, grid.blob[48:]), "--node", url).returncode == 0, "also by the light client")
passed()
