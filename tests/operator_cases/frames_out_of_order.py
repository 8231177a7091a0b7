"""A concurrent batcher's second frame reaches the gateway before its first. op-node needs them confirmed in order."""

# known bug gateway-62: the second frame is not confirmed before the first

import os
import struct

from fleet import Fleet
from harness import call, check, passed

fleet, channel = Fleet(size=4, meet_first=True), os.urandom(16)
fleet.put(b"the network takes puts")
second = b"\0" + channel + struct.pack(">HI", 1, 100) + os.urandom(100) + b"\1"
statuses = (call(fleet.gateways[0].port, "/put", second)[0] for _ in range(3))
check(200 not in statuses, "the second frame is not confirmed before the first")
passed()
