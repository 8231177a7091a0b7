"""A second process on a member's key gives way, and its supervisor starts it again at once. It must decide no slot."""

import shutil

import by_hand
import chain_client
from fleet import Fleet, Member
from harness import about, check, folder, passed, wait_for

chain_client.draw_committee = lambda *_: [0]
fleet = Fleet(size=2, gateways=0, meet_first=True)
twin = Member("twin", by_hand.configure("twin", 0, 2, about(fleet.builder.port)["record"]))
shutil.copy(folder / f"{fleet.nodes[0].name}.key", folder / "twin.key")

twin.start()
fleet.chain.add(twin.api)
for restarts in range(4):
    if restarts:
        twin.start()
        fleet.join([twin])
    wait_for("it ends with status 2", lambda: twin.process.poll() == 2)
    check(not (twin.data / "verdicts").read_bytes(), "the second process has recorded nothing")
passed()
