"""A process with a set clock starts although the `faketime` wrapper fails, as it does beside a stale semaphore."""

import os
import shutil
from pathlib import Path

from fleet import lone_node
from harness import check, folder, need, passed
from upsets import start_with_clock

need("faketime")
wrapper = Path(shutil.which("faketime")).resolve()
(folder / "prefix/bin").mkdir(parents=True)
for libraries in wrapper.parents[1].glob("lib*"):
    (folder / "prefix" / libraries.name).symlink_to(libraries)
failing = folder / "prefix/bin/faketime"
failing.write_text('#!/bin/sh\necho "faketime: sem_open: File exists" >&2\nexit 1\n')
failing.chmod(0o755)
os.environ["PATH"] = f"{failing.parent}:{os.environ['PATH']}"

node = lone_node(0, 6)
start_with_clock(node, -400 * 86_400)
check("libfaketime" in Path(f"/proc/{node.process.pid}/maps").read_text(), "the node runs with the library")
passed()
