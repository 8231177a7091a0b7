"""A node has found a blob damaged beyond repair, and has said "unconfirmed". A restart does not make it "confirmed".

With `control` the node is not restarted.
"""

import os
import sys
import time

from fleet import Fleet
from harness import check, passed, wait_for

fleet = Fleet(size=4, meet_first=True)
node = fleet.nodes[1]
commitment = fleet.put(os.urandom(20_000))
slot, header = int(commitment[8:24], 16), f"0x{commitment[24:88]}"
path, blob = f"/chain/v1/confirmations/{slot}", node.data / f"{slot:010}.blob"
check(node.api.confirm(slot) == header, "it confirms a blob")
fleet.wait_slots(2)
# The blob is lost everywhere, so that nothing can be fetched again.
for it in [fleet.builder, fleet.nodes[0], *fleet.nodes[2:]]:
    it.kill()


def damage_is_found() -> bool:
    """A node makes the blob anew from a band that it still has in memory. The files are then damaged again."""
    if blob.stat().st_size != 1000:
        print(f"a file of {blob.stat().st_size} bytes is cut short", flush=True)
        os.truncate(blob, 1000)
    for it in node.data.glob(f"{slot:010}.[cro]*"):
        it.unlink(missing_ok=True)
    return bool(node.api.call(path)["status"] == "unconfirmed")


wait_for("it finds the damage, and says unconfirmed", damage_is_found)
if "control" not in sys.argv:
    node.kill()
    node.start()
    fleet.join([node])
said, began = [], time.monotonic()
while time.monotonic() < began + 15:
    status = node.api.call(path)["status"]
    if not said or said[-1][1] != status:
        said.append((round(time.monotonic() - began, 2), status))
    time.sleep(0.05)
check(
    all(it[1] != "confirmed" for it in said),
    f"it never says confirmed of a file of {blob.stat().st_size} bytes: {said}",
)
passed()
