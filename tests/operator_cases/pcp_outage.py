"""A PCP router does not answer for some seconds, and later the node is killed. It keeps its address throughout."""

import time
from itertools import pairwise

from routers import Pcp, is_mapped, node  # isort: skip

from harness import check, passed, wait_for

router = Pcp()
node.start()
wait_for("the router has mapped the ports", is_mapped)
# The outage is longer than the gap between two renewals, so at least one is lost.
router.deaf_until, was_lost = time.monotonic() + 6.5, False
while min(times[-1] for times in router.asked_at.values()) < router.deaf_until and not was_lost:
    was_lost = not is_mapped()
    time.sleep(0.1)
check(not was_lost, "the node keeps its address through an outage")
wait_for("it goes on renewing", lambda: all(len(times) >= 3 for times in router.asked_at.values()))
least_s = min(later - earlier for times in router.asked_at.values() for earlier, later in pairwise(times))
check(least_s >= 4, f"no mapping is renewed within 4 s: the least gap is {least_s:.1f} s")

node.kill()
node.start()
wait_for("after a kill it has its address again", is_mapped, 60)
check(router.refusals == 0, "and the router has refused no request for its nonce")
node.process.terminate()
check(node.process.wait() == 0, "it stops")
check(all(ends <= time.monotonic() for _, ends in router.mappings.values()), "and has given its mappings back")
passed()
