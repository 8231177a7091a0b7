"""Validators' gateways have no boot node, and their clocks and consensus clients are 20 s behind. They deny no put.

One runs discovery, and can ask its peers for reports. One has `gateway.nodes`. One has nobody, and gives no 404.
"""

import json
import re
import threading

from fleet import Fleet, each
from harness import call, check, folder, need, passed, wait_for
from rollup import NEVER_PUT, get_all, put_batches
from upsets import start_with_clock

LAG_S = 20
need("faketime")
fleet = Fleet(size=16, gateways=4)
chain, lagging = fleet.chain, set()


def late(tell):
    def tell_late(member, slot):
        if member not in lagging:
            return tell(member, slot)
        timer = threading.Timer(LAG_S, tell, [member, slot])
        timer.daemon = True
        timer.start()

    return tell_late


chain.announce, chain.tell_decisions = late(chain.announce), late(chain.tell_decisions)
gateways = discovering, told, alone = fleet.gateways[1:]
peers = json.loads(call(fleet.nodes[-1].port, "/v1/peers")[1])
(folder / "peers.json").write_text(json.dumps(peers))
told.add_config(f'nodes = ["http://127.0.0.1:{fleet.nodes[-1].port}"]\n')
for gateway in gateways:
    config, lines = folder / f"{gateway.name}.toml", "boot = .*" if gateway is discovering else "listen = .*\nboot = .*"
    config.write_text(re.sub(lines, 'peers_file = "peers.json"', config.read_text()))
    lagging.add(gateway.api)
    gateway.kill()
    start_with_clock(gateway, -LAG_S)
fleet.join(gateways)
fleet.wait_slots(3)
each(lambda it: wait_for(f"{it.name} can deny", lambda: call(it.port, NEVER_PUT)[0] == 404, 180), [discovering, told])

batches = put_batches(fleet.gateways[0], 4)
answers = each(lambda gateway: get_all(gateway, batches), gateways)
check(all(it.keys() <= {200, 503} for it in answers), f"THE POINT: none denies a confirmed put: {answers}")
status, said = call(alone.port, NEVER_PUT)
check(status == 503 and b"gateway.nodes" in said, f"the one that has nobody to ask says so: {said}")
passed()
