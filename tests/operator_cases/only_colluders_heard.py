"""Four validators of eight collude, and only they answer a gateway over discovery. Their clocks are behind.

The gateway has no boot node, and its clock and its consensus client are 20 s behind too. It must deny no confirmed put,
also once the colluders have fallen silent. When the others are heard, it gives 404s without a restart.
"""

import json
import re
import threading
import time

from fleet import Fleet, each
from harness import about, call, check, folder, need, passed, wait_for
from rollup import NEVER_PUT, get_all, put_batches
from upsets import start_with_clock

LAG_S = 20
need("faketime")
fleet = Fleet(size=8, gateways=2)
chain, lagging, gateway, colluders = fleet.chain, set(), fleet.gateways[1], fleet.nodes[4:]
others = [it for it in fleet.nodes if it is not gateway]
configs = {it: (folder / f"{it.name}.toml").read_text() for it in [fleet.builder, *fleet.nodes]}


def late(tell):
    def tell_late(member, slot):
        if member not in lagging:
            return tell(member, slot)
        timer = threading.Timer(LAG_S, tell, [member, slot])
        timer.daemon = True
        timer.start()

    return tell_late


def restart(members, boot=None, offset_s=0):
    """With no list of `boot` nodes, they run no discovery."""
    for member in members:
        lines = "listen = .*\nboot = .*" if boot is None else "boot = .*"
        discovery = 'peers_file = "peers.json"' + ("" if boot is None else f"\nboot = {json.dumps(boot)}")
        (folder / f"{member.name}.toml").write_text(re.sub(lines, discovery, configs[member]))
        member.kill()
    each(lambda it: start_with_clock(it, offset_s), members)
    fleet.join(members)


chain.announce, chain.tell_decisions = late(chain.announce), late(chain.tell_decisions)
lists = [json.loads(call(it.port, "/v1/peers")[1]) for it in fleet.nodes[:2]]
(folder / "peers.json").write_text(json.dumps(list({it["validator"]: it for it in lists[0] + lists[1]}.values())))
restart([fleet.builder, *others])
lagging.add(gateway.api)
restart([gateway], [], -LAG_S)
record = about(gateway.port)["record"]
restart(colluders, [record], -LAG_S)
# It is given time to believe them.
time.sleep(10)
check(call(gateway.port, NEVER_PUT)[0] == 503, "their reports are no ground for a 404")
restart(colluders)
fleet.wait_slots(3)
answers = get_all(gateway, put_batches(fleet.gateways[0], 4))
check(answers.keys() <= {200, 503}, f"THE POINT: it denies no confirmed put: {answers}")

restart(others, [record])
wait_for("it denies what was never put", lambda: call(gateway.port, NEVER_PUT)[0] == 404, 180)
answers = get_all(gateway, put_batches(fleet.gateways[0], 4))
check(answers.keys() <= {200, 503}, f"and still no confirmed put: {answers}")
passed()
