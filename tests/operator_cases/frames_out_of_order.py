"""A concurrent batcher's second frame reaches a gateway that cannot see L1, and its first does not."""

# known bug gateway-62: the second frame is not confirmed before the first

import os
import struct
import time

from fleet import Fleet
from harness import call, check, passed

fleet, channel = Fleet(size=4, meet_first=True), os.urandom(16)
fleet.put(b"the network takes puts")
second = b"\0" + channel + struct.pack(">HI", 1, 100) + os.urandom(100) + b"\1"
# The first frame may be on its way for as long as op-node would keep its channel open.
give_up, status = time.monotonic() + 600, 0
while status != 200 and time.monotonic() < give_up:
    time.sleep(1)
    status = call(fleet.gateways[0].port, "/put", second)[0]
check(status != 200, "the second frame is not confirmed before the first")
passed()
