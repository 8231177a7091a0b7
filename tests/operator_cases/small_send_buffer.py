"""Three validators on the builder's subnet lose power, and its kernel allows only the common send buffer of 416 KB.

What waits for two dead hosts fills that. The others still get a large blob in time.
"""

import ctypes
import os
import socket
import sys
from pathlib import Path

from internet import Server, Slots, Validator  # isort: skip

import by_hand
import chain_client
from fleet import each
from harness import SKIPPED, about, call, check, passed, wait_for

SIZE, DEAD, WMEM_MAX, PIDFD_GETFD = 8, 3, 212_992, 438
by_hand.GRID, FAST = 128, "up_mbit = 500\ndown_mbit = 500"


def shrink_buffers(process):
    """Does what `net.core.wmem_max` would, which all namespaces share."""
    pidfd = os.pidfd_open(process.pid)
    for link in Path(f"/proc/{process.pid}/fd").iterdir():
        copy = ctypes.CDLL(None).syscall(PIDFD_GETFD, pidfd, int(link.name), 0)
        if copy >= 0 and os.readlink(f"/proc/self/fd/{copy}").startswith("socket:"):
            with socket.socket(fileno=copy) as its:
                if its.type == socket.SOCK_DGRAM and its.family != socket.AF_UNIX and its.getsockname()[1] == 9300:
                    return its.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, WMEM_MAX)
    print("this test needs the right to take another process's socket")
    sys.exit(SKIPPED)


builder = Validator("builder", Server(4), SIZE, link=FAST, command="builder")
builder.start()
nodes = [Validator(f"node{n}", Server(4), SIZE, about(builder.port)["record"], FAST) for n in range(SIZE)]
living, dead = nodes[DEAD:], nodes[:DEAD]
living[0].add_config('\n[archive]\nlocation = "archive"\n[gateway]\nenabled = true\nopen = true\n')
each(Validator.start, nodes)
slots = Slots(chain_client.Chain(builder.api, [node.api for node in nodes]))
wait_for("all are ready", lambda: all(it.health() == 200 and it.metric("peers") >= SIZE - 1 for it in nodes))
for member in [builder, *living]:
    shrink_buffers(member.process)


def put():
    return call(living[0].port, "/put", os.urandom(2_000_000))[0]


slots.next()
check(put() == 200, "control: with all up, a put that fills a blob is confirmed")
slots.next()
for node in dead:
    node.host.sh("ip link set wan down")
for member in [builder, *living]:
    member.host.sh("ip neighbour flush dev wan")
check(put() == 200, "and so it is with three dead neighbours")
passed()
