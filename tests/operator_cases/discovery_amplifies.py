"""A stranger who has made a handshake asks for a full bucket. It must draw at most three times what it has sent."""
# known bug open-15: FAILED: the answers are at most three times the requests

import contextlib

from harness import about, check, need, passed

need(modules=["Crypto", "cryptography"])

from fleet import lone_node
from stranger import Session

HEADERS_BYTES, DISTANCE = 28, 250

node = lone_node(0, 4)
node.start()
record, planted = about(node.port)["record"], []
for _ in range(16):
    with contextlib.suppress(TimeoutError):
        planted.append(Session(record, DISTANCE))
session, ratios = Session(record), []
session.socket.settimeout(1)
for _ in range(5):
    sent, answered = session.socket.send(session.find_node([0, DISTANCE])) + HEADERS_BYTES, 0
    with contextlib.suppress(TimeoutError):
        while True:
            answered += len(session.socket.recv(2000)) + HEADERS_BYTES
    ratios.append(round(answered / sent, 1))
check(max(ratios) <= 3, f"the answers are at most three times the requests: {ratios}")
passed()
