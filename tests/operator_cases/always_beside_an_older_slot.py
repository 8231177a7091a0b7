"""An exchange's node confirms every slot, and all blobs are full. Asked for an earlier blob, it fetches it.

The grid is 64, and `down_mbit` is scaled: 0.62 gives the 8.5 s that a full blob takes of 50 Mbit/s.
With `control` it has the default `confirm`.
"""

import os
import sys
import threading
import time

import by_hand
from fleet import Fleet
from harness import call, check, folder, passed, wait_for

by_hand.GRID = 64
fleet = Fleet(size=7, meet_first=True)
node, first = fleet.nodes[6], fleet.chain.next_number + 1
fleet.chain.change_validators(first, [it.api for it in fleet.nodes[:6]])


def put():
    while True:
        call(fleet.gateways[0].port, "/put", os.urandom(500_000))
        time.sleep(0.2)


def full_blobs():
    published = (it for it in fleet.builder.log() if it["message"] == "published a blob" and it["bytes"] >= 500_000)
    return [it["slot"] for it in published if fleet.chain.decisions.get(str(it["slot"]), {}).get("accepted")]


for _ in range(3):
    threading.Thread(target=put, daemon=True).start()
earlier = wait_for("a full blob is accepted without it", lambda: [it for it in full_blobs() if it >= first])[0]
node.kill()
config = folder / f"{node.name}.toml"
text = config.read_text().replace("up_mbit = 25", "up_mbit = 25\ndown_mbit = 0.62")
config.write_text('confirm = "always"\n' * ("control" not in sys.argv) + text)
fleet.wait_slots()
node.start()
fleet.join([node])
fleet.wait_slots(2)
asked_at, header = time.monotonic(), node.api.confirm(earlier)
print(f"after {time.monotonic() - asked_at:.0f} s; full blobs:", full_blobs())
print([node.api.call(f"/chain/v1/confirmations/{it}")["status"] for it in range(earlier, fleet.slots_run)])
check(fleet.nodes[1].api.confirm(earlier), "another node confirms it")
check(header, "it confirms the earlier blob")
passed()
