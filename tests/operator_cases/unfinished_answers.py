"""A stranger has a node ask for its record, and leaves each answer unfinished. The node's memory does not follow.

It sends two of three parts, and then a response of another type. A node that forgets the session gets a new one.
"""

import contextlib
import time

from harness import about, check, need, passed
from memory import resident_mb

need(modules=["Crypto", "cryptography"])

from cryptography.hazmat.primitives.asymmetric import ec

from fleet import lone_node
from stranger import CURVE, NODES, PING, TALKRESP, Session, signed_record

ROUNDS, ROUNDS_PER_S, GROWTH_MB_MAX, PATIENCE_S = 10_000, 500, 100, 300

node = lone_node(0, 6)
node.start()
# Each of these entries takes two bytes on the wire, and over a hundred in memory.
record = signed_record(ec.generate_private_key(CURVE), {bytes([name]): 1 for name in range(1, 88)})
before, began, rounds, sessions = resident_mb(node.process), time.monotonic(), 0, 0
while rounds < ROUNDS and time.monotonic() < began + PATIENCE_S:
    with contextlib.suppress(TimeoutError):
        sessions += 1
        session = Session(about(node.port)["record"], 256 - sessions % 6)
        session.socket.settimeout(0.5)
        while rounds < ROUNDS:
            session.send(PING, 1, 2)
            if not (question := session.next_question()):
                break
            session.send(NODES, question, 3, [record])
            session.send(NODES, question, 3, [record])
            session.send(TALKRESP, question, b"x")
            rounds += 1
            time.sleep(1 / ROUNDS_PER_S)
        session.socket.close()
growth = resident_mb(node.process) - before
check(rounds == ROUNDS, f"the node asked {rounds} times, in {sessions} sessions")
check(growth < GROWTH_MB_MAX, f"its memory is bounded: {growth:.0f} MB more")
passed()
