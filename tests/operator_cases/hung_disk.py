"""A read from the disk never returns. The node says so, can be stopped, and recovers if it does."""

import os

from fleet import Fleet, Member, each
from harness import check, passed, wait_for

fleet = Fleet()
fleet.wait_slots(2)
nodes = stopped, freed = fleet.nodes[1:3]
each(Member.kill, nodes)
# To open a pipe that nobody writes to blocks for ever, as a dead disk does.
pipes = [node.data / "0000000000.columns" for node in nodes]
for pipe in pipes:
    pipe.unlink()
    os.mkfifo(pipe)
each(Member.start, nodes)
fleet.join(nodes)
wait_for("a hung disk shows in /health", lambda: {node.health() for node in nodes} == {503}, 40)
check(stopped.metric("disk_failing") == 1, "and in the metrics")

stopped.process.terminate()
wait_for("SIGTERM still ends the node within 10 s", lambda: stopped.process.poll() is not None, 10)

fleet.wait_slots(2)
writer = os.open(pipes[1], os.O_WRONLY)
pipes[1].unlink()
os.close(writer)
fleet.wait_until_ready([freed])
missed = [freed.data / f"{slot:010}.columns" for slot in range(2, fleet.slots_run)]
wait_for("the other fetches what it missed", lambda: all(it.exists() and it.stat().st_size for it in missed))
passed()
