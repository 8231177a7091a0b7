"""A checker's or the light client's status 1 means that data did not come or was refused. Other troubles are status 2.

With the argument `control` only the first two checks are made.
"""

import os
import subprocess
import sys

from harness import check, folder, need, passed

need(modules=["blake3", "cryptography", "Crypto"])
from scripted import Network, bundle, light

network, payload = Network(16), os.urandom(3000)
grid = network.grid(0, bundle(payload)[0])
votes, commitment = network.votes(grid), grid.commitment(48, payload)
network.run_chain([(grid, votes)])
network.wait_until_decided(0)
proof = grid.proof(votes, 48, len(payload))
check(light("get", commitment, "--node", network.url).stdout == payload, "it reads a payload")
check(network.check("typescript", proof).returncode == 0, "and takes its proof")
if "control" not in sys.argv:
    statuses = [network.check(it, proof | {"grid": 17}).returncode for it in ("rust", "typescript", "python")]
    check(statuses == [1, 1, 1], f"a malformed proof is refused like any other: {statuses}")
    with open("/dev/full", "wb") as full:
        command = ["node", folder / "light.mjs", "get", commitment, "--node", network.url]
        statuses = [subprocess.run(command, stdout=full, stderr=subprocess.DEVNULL).returncode]
    (folder / "validators.json").write_text("{")
    statuses.append(network.check("typescript", proof).returncode)
    check(statuses == [2, 2], f"a full disk, and a broken --validators file, end with status 2: {statuses}")
passed()
