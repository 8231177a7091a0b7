"""Blind junk comes to a discovery port at half of a home's downlink. Handshakes from 300 ms away still get through."""

import contextlib
import multiprocessing
import os
import socket
import time

from harness import about, check, need, passed

need(modules=["Crypto", "cryptography"])

from fleet import lone_node
from stranger import Session

MBIT, ROUND_TRIP_S, TRIES = 25, 0.3, 30


def flood(to):
    out, junk, began, sent = socket.socket(type=socket.SOCK_DGRAM), os.urandom(1280), time.monotonic(), 0
    while True:
        while 8 * sent < (time.monotonic() - began) * MBIT * 1e6:
            sent += out.sendto(junk, to)
        time.sleep(0.002)


node = lone_node(0, 4)
node.start()
callers = [Session(about(node.port)["record"]) for _ in range(TRIES)]
flooder = multiprocessing.get_context("fork").Process(target=flood, args=[callers[0].socket.getpeername()], daemon=True)
flooder.start()
answered = 0
for caller in callers:
    with contextlib.suppress(TimeoutError):
        caller.get_challenged()
        time.sleep(ROUND_TRIP_S)
        caller.answer_challenge()
        caller.socket.recv(2000)
        answered += 1
flooder.kill()
check(answered > TRIES / 2, f"most handshakes are answered: {answered} of {TRIES}")
passed()
