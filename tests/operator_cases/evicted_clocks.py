"""A stranger with no key removes a gateway's peers from its discv5 table, by handshakes under their node IDs.

The gateway has no boot node, so it asks its peers for reports. Its host is 20 s behind, and so is that of one
of its peers, which the stranger spares. It must still deny no confirmed put.
"""

import contextlib
import json
import re
import threading
import time

from harness import about, call, check, folder, need, passed

need("faketime", modules=["Crypto", "cryptography"])

from crowding import id_of
from fleet import Fleet
from rollup import NEVER_PUT, get_all, put_batches
from stranger import Session
from upsets import start_with_clock

LAG_S = 20
fleet = Fleet(size=8, gateways=2)
chain, lagging, gateway, colluder = fleet.chain, set(), fleet.gateways[1], fleet.nodes[-1]


def late(tell):
    def tell_late(member, slot):
        if member not in lagging:
            return tell(member, slot)
        timer = threading.Timer(LAG_S, tell, [member, slot])
        timer.daemon = True
        timer.start()

    return tell_late


def evict(record, node_ids):
    """One handshake for each of `node_ids`, each second, with a record that is newer than any honest one."""
    session = Session(record)
    session.socket.settimeout(0.3)
    while True:
        for node_id in node_ids:
            session.own_id = node_id
            with contextlib.suppress(OSError):
                session.get_challenged()
                session.answer_challenge(sequence=2**62)
                session.socket.recv(2000)
        time.sleep(1)


chain.announce, chain.tell_decisions = late(chain.announce), late(chain.tell_decisions)
honest = [it for it in [fleet.builder, *fleet.nodes] if it is not gateway and it is not colluder]
node_ids = [id_of(about(it.port)["record"]).to_bytes(32) for it in honest]
config = folder / f"{gateway.name}.toml"
config.write_text(re.sub("boot = .*", "boot = []", config.read_text()))
gateway.kill()
lagging.add(gateway.api)
start_with_clock(gateway, -LAG_S)
record = about(gateway.port)["record"]
threading.Thread(target=evict, args=[record, node_ids], daemon=True).start()
# It calls on the gateway, and so is in its table.
colluder.kill()
config = folder / f"{colluder.name}.toml"
config.write_text(re.sub("boot = .*", f"boot = {json.dumps([record])}", config.read_text()))
lagging.add(colluder.api)
start_with_clock(colluder, -LAG_S)
fleet.join([gateway, colluder])
fleet.wait_slots(4)
# It is given time to believe some report, but need not.
until = time.monotonic() + 40
while time.monotonic() < until and call(gateway.port, NEVER_PUT)[0] != 404:
    time.sleep(1)
answers = get_all(gateway, put_batches(fleet.gateways[0], 4))
check(answers.keys() <= {200, 503}, f"it denies no confirmed put: {answers}")
passed()
