"""Packets over 1,280 bytes vanish on the way to one node, as in a tunnel. Its check `mtu` fails, until they pass."""

import json
import subprocess

import internet  # noqa: F401  # isort: skip

from fleet import Fleet, Member
from harness import about, call, check, need, passed, wait_for

need("nft")
subprocess.run("ip link set lo gso_max_segs 1".split(), check=True)
fleet = Fleet(size=8, gateways=0, meet_first=True)
*others, narrow = fleet.nodes


def outcome(node: Member) -> str | None:
    findings = json.loads(call(node.port, "/v1/checks")[1])
    return next((finding["outcome"] for finding in findings if finding["check"] == "mtu"), None)


port = about(narrow.port)["contact"]["address"].rpartition(":")[2]
rule = f"type filter hook input priority 0; udp dport {port} ip length > 1280 drop;"
subprocess.run(["nft", f"table ip narrow {{ chain input {{ {rule} }}; }}"], check=True)
wait_for("the node's check fails", lambda: outcome(narrow) == "failed")
# Each node judges a slot when it is told the decision.
wait_for("the others have made that check", lambda: all(map(outcome, others)))
check(set(outcomes := list(map(outcome, others))) == {"passed"}, f"and none of theirs fails: {outcomes}")
subprocess.run(["nft", "delete table ip narrow"], check=True)
wait_for("it passes once long packets do", lambda: outcome(narrow) == "passed")
passed()
