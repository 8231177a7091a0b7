"""A bit flips in the labels of confirmed blobs while their node is down. It mends them, and denies none meanwhile."""

from fleet import Fleet
from harness import check, passed, wait_for

# Files are read back 3 s apart, so the last of these waits for many seconds.
SLOTS = range(4)

fleet = Fleet(size=8, gateways=0, meet_first=True)
node = fleet.nodes[5]
fleet.wait_slots(len(SLOTS) + 1)
for slot in SLOTS:
    node.api.confirm(slot)
files = sorted(node.data.glob("*.blob"))
slots = [int(file.stem) for file in files]
check(len(files) > 1, f"it has confirmed slots {slots}")
node.kill()
for file in files:
    data = bytearray(file.read_bytes())
    data[3] ^= 1
    file.write_bytes(data)
node.start()
fleet.join([node])
said = set()


def are_all_confirmed():
    now = {node.api.call(f"/chain/v1/confirmations/{slot}")["status"] for slot in slots}
    said.update(now)
    return now == {"confirmed"}


wait_for("it has mended them all", are_all_confirmed)
check("unconfirmed" not in said, 'none was called "unconfirmed" meanwhile')
passed()
