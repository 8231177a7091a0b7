"""A stranger makes discovery save up requests between slots, and releases them as a slot starts.

It has two ports under one node ID. It keeps a challenge open at the one in its record, which holds back all requests
to that port. From the other it pings with a higher sequence number, and each ping makes one more request.
"""

import contextlib
import socket
import threading
import time

from harness import about, check, need, passed

need(modules=["Crypto", "cryptography"])

from cryptography.hazmat.primitives.asymmetric import ec

from fleet import Fleet
from stranger import CURVE, PING, Session
from upsets import next_announcement, sleep_until, start_of

# These pings are just too few to wear the service out between slots.
HEADERS_BYTES, PINGS, SENT_BYTES_MAX, SO_RCVBUFFORCE = 28, 4500, 200_000, 33

fleet = Fleet(size=6, gateways=0)
record, key = about(fleet.nodes[0].port)["record"], ec.generate_private_key(CURVE)
slot = next_announcement(fleet)
pinger, named = Session(record, key=key), Session(record, key=key, is_listed=True)
with contextlib.suppress(OSError):
    named.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
named.get_challenged()
is_over = threading.Event()


def keep_open():
    """A handshake with a wrong signature gives the challenge another second."""
    while not is_over.wait(0.2):
        named.answer_challenge(is_true=False)


threading.Thread(target=keep_open, daemon=True).start()
for ping in range(PINGS):
    pinger.send(PING, 1, 2)
    if ping % 30 == 0:
        time.sleep(0.01)

sleep_until(start_of(slot) + 1)
is_over.set()
named.answer_challenge()
sent = 0
named.socket.settimeout(0.2)
while time.time() < start_of(slot) + 4:
    with contextlib.suppress(TimeoutError):
        sent += len(named.socket.recv(2000)) + HEADERS_BYTES
check(sent < SENT_BYTES_MAX, f"discovery sends little while the slot is decided: {sent} bytes")
passed()
