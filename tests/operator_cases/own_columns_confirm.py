"""A node of a small network has said "available" on the ground `held`: its own columns are the blob. Its peers go
down. Asked to confirm that blob, it does, since the blob is on its own disk and it still serves it.

With `control` one peer stays up.
"""

import os
import sys

from fleet import Fleet
from harness import check, passed, run

fleet = Fleet(size=4, meet_first=True)
node, payload = fleet.nodes[1], os.urandom(20_000)
commitment = fleet.put(payload)
slot, header = int(commitment[8:24], 16), f"0x{commitment[24:88]}"
fleet.wait_slots(2)
check(node.api.call(f"/chain/v1/verdicts/{slot}")["ground"] == "held", "the verdict's ground is held")
for it in fleet.nodes[:1] + fleet.nodes[3 if "control" in sys.argv else 2 :]:
    it.kill()
said = node.api.confirm(slot)
print([(it["level"], it["message"]) for it in node.log() if "confirm" in it["message"]])
check(payload in run("get", "--node", f"127.0.0.1:{node.port}", "--slot", slot).stdout, "it serves the whole blob")
check(said == header, f"it confirms the blob that it holds: {said}")
passed()
