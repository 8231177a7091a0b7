"""Every sync takes 300 ms, and the first blob never comes. Members vote "unavailable" in time."""

import os
import subprocess

from fleet import Fleet
from harness import check, folder, need, passed, wait_for

need("cc")
(folder / "slow.c").write_text("""
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) { usleep(300000); return syscall(SYS_fdatasync, file); }
""")
subprocess.run(["cc", "-shared", "-fPIC", "-o", "slow.so", "slow.c"], cwd=folder, check=True)
os.environ["LD_PRELOAD"] = str(folder / "slow.so")

fleet = Fleet(meet_first=True)
fleet.builder.kill()
check(fleet.slots_run == 0, "the builder is gone before the nodes have seen how slow their disks are")
fleet.wait_slots()
# A node hands out no vote whose sync has ended after the deadline.
members = [fleet.nodes[int(number)] for number in fleet.chain.slots[0]["committee"]]
wait_for("every member has a verdict", lambda: all(it.ask("/chain/v1/verdicts/0")[0] == 200 for it in members))
votes = [member.ask("/chain/v1/verdicts/0")[1]["vote"] for member in members]
check(all(votes), f"{sum(map(bool, votes))} of {len(members)} were synced in time to vote")
check(not any(vote["available"] for vote in votes), 'they are "unavailable"')
passed()
