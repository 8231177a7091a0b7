"""A second process is started with a running member's key, the same boot node and a folder of its own.

It may stand by. Once it follows the chain it ends, before it has a verdict, and the first goes on voting.
When the first is gone, it takes over.
"""

import shutil
import time

import by_hand
import chain_client
from fleet import Fleet, Member
from harness import about, check, folder, passed, wait_for

chain_client.draw_committee = lambda *_: [0]
fleet = Fleet(size=2, gateways=0, meet_first=True)
original = fleet.nodes[0]
twin = Member("twin", by_hand.configure("twin", 0, 2, about(fleet.builder.port)["record"]))
shutil.copy(folder / f"{original.name}.key", folder / "twin.key")


def votes_again(who: str) -> None:
    announced = len(fleet.chain.slots)
    wait_for(f"{who} votes on a new slot", lambda: max(fleet.chain.votes, default=-1) >= announced)


twin.start()
time.sleep(3)
check(twin.process.poll() is None, "a process that has not been joined may stand by")
fleet.chain.add(twin.api)
joined_at = time.monotonic()
wait_for("once it is joined, it ends with status 2", lambda: twin.process.poll() == 2)
print(f"that took {time.monotonic() - joined_at:.1f} s")
check("another node has this key" in (folder / "twin.log").read_text(), "and says why")
check(not (twin.data / "verdicts").read_bytes(), "it has recorded nothing")
votes_again("the first process")

original.kill()
twin.start()
fleet.join([twin])
votes_again("with the first gone, the second")
passed()
