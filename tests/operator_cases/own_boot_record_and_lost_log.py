"""As `lost_log_far_behind`, but the node's own record is in `discovery.boot` too, beside one with a right clock.

That is what a fleet with one shared boot list gives each of its boot nodes. Discovery listens on a wildcard
address, as it does by default.
"""

import json
import re

from fleet import Fleet
from harness import about, call, check, folder, need, passed, wait_for
from upsets import next_announcement, sleep_until, start_of, start_with_clock, verdict_of

BEHIND_S = 14
need("faketime")
fleet = Fleet(size=6, gateways=0, meet_first=True)
node, slot = fleet.nodes[3], next_announcement(fleet)
behind, config = fleet.chain.slots[:-1], folder / f"{node.name}.toml"
boot = [about(it.port)["record"] for it in [fleet.builder, node]]
text = config.read_text().replace('[discovery]\nlisten = "127.0.0.1', '[discovery]\nlisten = "0.0.0.0')
config.write_text(re.sub(r"boot = .*", f"boot = {json.dumps(boot)}", text))
wait_for("it has a verdict", lambda: isinstance(verdict_of(node, slot), dict))
first = verdict_of(node, slot)
fleet.chain.unreachable = {node.api}
node.kill(wipe=True)
start_with_clock(node, -BEHIND_S)
node.api.join(lambda: (fleet.chain.sets, behind))
sleep_until(start_of(slot) + BEHIND_S - 8)
node.api.announce(slot)
sleep_until(start_of(slot) + BEHIND_S + 5)
second = verdict_of(node, slot)
print(first, second, call(node.port, "/v1/checks")[1].decode(), sep="\n")
check(second == 404, "it has no second verdict on that slot")
passed()
