"""Hosts get empty disks one after another, each once the last answers /health with 200."""

import os

from fleet import Fleet, Member, each
from harness import check, passed, run

HOSTS = 4

fleet = Fleet()


def blob(slot):
    read = run("get", "--node", f"127.0.0.1:{fleet.builder.port}", "--slot", slot, "--any-header", "--timeout", 20)
    return read.stdout if read.returncode == 0 else None


for _ in range(3):
    fleet.put(os.urandom(20_000))
fleet.wait_slots()
slots = [slot["slot"] for slot in fleet.chain.slots[: fleet.slots_run]]
blobs = {slot: data for slot, data in zip(slots, each(blob, slots)) if data}
check(len(blobs) >= 3, f"{len(blobs)} blobs can be read from their custodians")

# The work starts with a slot, since that is when repair has to wait.
fleet.wait_slots()
fleet.sleep_until_next_start()
for host in (fleet.nodes[first::HOSTS] for first in range(HOSTS)):
    each(lambda node: node.kill(wipe=True), host)
    each(Member.start, host)
    fleet.join(host)
    fleet.wait_until_ready(host)
    held = [all((node.data / f"{int(slot):010}.columns").exists() for slot in blobs) for node in host]
    check(all(held), "each of them has its columns of every blob again")

check(each(blob, list(blobs)) == list(blobs.values()), "every blob reads back")
last = fleet.nodes[-1]
check(any(line.get("backlog_slots", 0) >= 3 for line in last.log()), "the log showed the backlog")
check(last.metric("custody_backlog_slots") == last.metric("custody_lost_slots") == 0, "none is left")
passed()
