"""With a deadline of 35 s, a node seldom has the time to ask its peers to get in. It does not blame its firewall."""

import by_hand
from fleet import Fleet
from harness import check, passed, wait_for

by_hand.TIMING = "slot_ms = 40000\ndeadline_ms = 35000\nnotice_ms = 5000"
fleet = Fleet(size=3, gateways=0, meet_first=True)
wait_for("two slots are over", lambda: fleet.slots_run >= 2, patience_s=200)
for node in fleet.nodes:
    warnings = [it["message"] for it in node.log() if it["level"] == "WARN" and it.get("check") == "reachable"]
    check(not warnings, f"{node.name} has not called itself unreachable {warnings}")
passed()
