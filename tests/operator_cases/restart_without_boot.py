"""All members are restarted, with their disks, while the boot node is down. A validator's gateway gives 404s again.

All clocks are right, and all its peers are up.
"""

import time

import by_hand
from fleet import Fleet, Member, each
from harness import about, call, check, passed, wait_for
from rollup import NEVER_PUT

SIZE, PATIENCE_S = 8, 120
boot = Member("boot", by_hand.configure("boot", 99, SIZE))
boot.start()
record, configure = about(boot.port)["record"], by_hand.configure
by_hand.configure = lambda name, number, size, _boot=None, **more: configure(name, number, size, record, **more)
fleet = Fleet(size=SIZE)
gateway = fleet.gateways[0]
wait_for("it denies what was never put", lambda: call(gateway.port, NEVER_PUT)[0] == 404)
# Discovery has come to rest by then, as in any network that has run for a while.
fleet.wait_slots(3)

boot.kill()
restarted = [fleet.builder, *fleet.nodes]
each(Member.kill, restarted)
each(Member.start, restarted)
fleet.join(restarted)
began = time.time()
fleet.wait_until_ready(restarted)
while (answer := call(gateway.port, NEVER_PUT))[0] != 404 and time.time() < began + PATIENCE_S:
    print(f"after {time.time() - began:.0f} s: {answer}, health {gateway.health()}, peers {gateway.metric('peers')}")
check(answer[0] == 404, f"it denies what was never put, {time.time() - began:.0f} s after its restart")
passed()
