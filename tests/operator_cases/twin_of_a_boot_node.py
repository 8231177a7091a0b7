"""A second process has a running node's key, and that very node as its only boot node. It gives way."""

import shutil

import by_hand
from fleet import Fleet, Member
from harness import about, check, folder, passed, wait_for

fleet = Fleet(size=2, gateways=0, meet_first=True)
original = fleet.nodes[0]
twin = Member("twin", by_hand.configure("twin", 0, 2, about(original.port)["record"]))
shutil.copy(folder / f"{original.name}.key", folder / "twin.key")
twin.start()
fleet.chain.add(twin.api)
wait_for("the later process ends with status 2", lambda: twin.process.poll() == 2)
check(not (twin.data / "verdicts").read_bytes(), "before it has recorded anything")
check(original.process.poll() is None, "and the first goes on")
passed()
