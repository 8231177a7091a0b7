"""A node that confirms every slot is restarted. It raises no alarm about confirmed blobs whose custody is over.

With `control` the custody lasts the usual hour.
"""

import sys

from fleet import Fleet
from harness import check, passed, wait_for

is_control = "control" in sys.argv
custody_s = 3600 if is_control else 24
fleet = Fleet(size=4, gateways=0, meet_first=True, custody_s=custody_s, settings='confirm = "always"\n')
node = fleet.nodes[1]
blob = wait_for("it confirms a blob", lambda: min(node.data.glob("*.blob"), default=None))
fleet.wait_slots(4)
if not is_control:
    wait_for("whose custody ends", lambda: not blob.exists())


def alarms():
    grounds = "held", "counted"
    return sum(node.metric(f'confirmations_total{{ground="{it}",outcome="unconfirmed"}}') for it in grounds)


before = alarms()
node.kill()
node.start()
fleet.join([node])
fleet.wait_slots(2)
for line in node.log():
    if "confirm" in line["message"] or line["message"] == "started":
        print(line["timestamp"], line["level"], line.get("slot"), line["message"])
check(alarms() <= before, f"the restart raises no alarm: {before} before it, and {alarms()} after")
passed()
