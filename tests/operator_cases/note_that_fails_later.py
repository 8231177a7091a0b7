"""The place of a node's note stops taking it after the start, as a full tmpfs may. The node says so, once."""

import os
import tempfile
from pathlib import Path

from fleet import Fleet
from harness import check, passed, wait_for

with tempfile.TemporaryDirectory(dir="/dev/shm") as base:
    os.environ["RUNTIME_DIRECTORY"] = base
    fleet = Fleet(size=4, gateways=0)
    node = fleet.nodes[1]

    def warnings():
        return sum("a restart will cost the open slots" in it["message"] for it in node.log())

    check(warnings() == 0, "it has nothing to say at the start")
    place = next(Path(base).iterdir())
    place.chmod(0o777)
    wait_for("it warns once its note fails", warnings, 60)
    fleet.wait_slots()
    check(warnings() == 1, "and does not repeat that")
    place.chmod(0o700)
    for it in fleet.nodes:
        it.kill()
passed()
