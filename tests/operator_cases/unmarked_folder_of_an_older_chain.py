"""A folder with no mark is given to a node of a younger chain, whose join names only some of its slots.

The node refuses it, and its rows stay as they were. With a path as its argument, this only makes such a folder there.
"""

import contextlib
import shutil
import subprocess
import sys

from chain_client import UNREACHABLE, Refused
from fleet import Fleet
from harness import check, folder, passed, wait_for


def rows(path):
    return {it.name: data for it in path.glob("*.rows") if (data := it.read_bytes())}


if sys.argv[1:]:
    node = Fleet(size=4, gateways=0, meet_first=True).nodes[0]
    wait_for("the older chain has rows", lambda: len(rows(node.data)) >= 5, 200)
    node.kill()
    next(node.data.glob("owner-*")).unlink()
    shutil.copytree(node.data, sys.argv[1])
else:
    subprocess.run([sys.executable, "-B", __file__, folder / "older"], check=True)
    fleet, before = Fleet(size=6, gateways=0, meet_first=True), rows(folder / "older")
    node, oldest = fleet.nodes[1], min(int(name.split(".")[0]) for name in before)
    wait_for("the younger chain has a slot of that folder's", lambda: len(fleet.chain.slots) > oldest)
    fleet.chain.unreachable = {node.api}
    node.kill(wipe=True)
    shutil.copytree(folder / "older", node.data)
    node.start()
    fleet.chain.unreachable = set()
    with contextlib.suppress(Refused, *UNREACHABLE):
        fleet.join([node])
    wait_for("the node ends", lambda: node.process.poll() is not None)
    check(node.process.poll() == 2, "as it does for a wrong setting")
    check(rows(node.data) == before, "and the other chain's rows are as they were")
passed()
