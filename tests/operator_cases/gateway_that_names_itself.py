"""As `host_behind`, for a gateway that is no validator, and has its own URL in `gateway.nodes` beside a true node's.

With `control` it names only the true node.
"""

import json
import re
import sys
import threading

from fleet import Fleet
from harness import call, check, folder, need, passed, wait_for
from rollup import NEVER_PUT, get_all, put_batches
from upsets import start_with_clock

LAG_S = 20
need("faketime")
fleet = Fleet(size=6, meet_first=True)
chain, behind = fleet.chain, fleet.add_gateway("behind")
fleet.wait_slots(2)


def late(tell):
    def tell_late(member, slot):
        if member is not behind.api:
            return tell(member, slot)
        timer = threading.Timer(LAG_S, tell, [member, slot])
        timer.daemon = True
        timer.start()

    return tell_late


config = folder / "behind.toml"
named = [f"http://127.0.0.1:{it.port}" for it in [fleet.nodes[1], behind][: 1 if "control" in sys.argv else 2]]
config.write_text(re.sub(r"gateway.nodes = .*", f"gateway.nodes = {json.dumps(named)}", config.read_text()))
chain.announce, chain.tell_decisions = late(chain.announce), late(chain.tell_decisions)
behind.kill()
start_with_clock(behind, -LAG_S)
fleet.join([behind])
fleet.wait_slots(3)
wait_for("it denies what was never put", lambda: call(behind.port, NEVER_PUT)[0] == 404)
answers = get_all(behind, put_batches(fleet.gateways[0], 4))
check(answers.keys() <= {200, 503}, f"it denies no confirmed put: {answers}")
passed()
