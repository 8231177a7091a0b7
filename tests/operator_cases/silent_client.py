"""A validator's consensus client stops. Its port is as open as before, so the node blames the client."""

from fleet import Fleet
from harness import check, passed, wait_for

fleet = Fleet(size=4, gateways=0, meet_first=True)
node = fleet.nodes[0]


def reachable() -> dict[str, str]:
    return next((found for found in node.api.call("/v1/checks") if found["check"] == "reachable"), {})


fleet.wait_slots()
wait_for("peers get in", lambda: reachable().get("outcome") == "passed")
fleet.chain.unreachable = {node.api}
found = wait_for("it can no longer tell", lambda: (found := reachable())["outcome"] != "passed" and found)
check(found["outcome"] == "unknown" and "consensus client" in found["message"], f"and names its client: {found}")
fleet.chain.unreachable = frozenset()
wait_for("peers get in again", lambda: reachable()["outcome"] == "passed")
passed()
