"""A gateway names one node. One question on the chain gets no answer, and all later ones do. It goes on giving 404s.

With `control` every question is answered.
"""

import contextlib
import socket
import sys
import threading

import by_hand
from fleet import Fleet, Member
from harness import call, check, passed, wait_for
from rollup import NEVER_PUT

fleet = Fleet(size=4, gateways=0, meet_first=True)
front, swallows = socket.create_server(("127.0.0.1", 0)), threading.Event()
unanswered: list[socket.socket] = []


def pipe(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def relay() -> None:
    while True:
        caller = front.accept()[0]
        if swallows.is_set() and not unanswered and b"/v1/node" in caller.recv(100, socket.MSG_PEEK):
            unanswered.append(caller)
            continue
        node = socket.create_connection(("127.0.0.1", fleet.nodes[0].port))
        for pair in (caller, node), (node, caller):
            threading.Thread(target=pipe, args=pair, daemon=True).start()


threading.Thread(target=relay, daemon=True).start()
ports = by_hand.configure_gateway("plain", 4, [front.getsockname()[1]], 'location = "archive"')
gateway = Member("plain", ports, "gateway")
gateway.start()
fleet.chain.add(gateway.api)
fleet.wait_slots(2)
wait_for("it denies what was never put", lambda: call(gateway.port, NEVER_PUT)[0] == 404)
if "control" not in sys.argv:
    swallows.set()
    wait_for("a question goes unanswered", lambda: call(gateway.port, NEVER_PUT) and unanswered)
check(any(call(gateway.port, NEVER_PUT)[0] == 404 for _ in range(2)), "the next get or the one after has its 404")
passed()
