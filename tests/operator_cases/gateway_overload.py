"""A gateway gets more puts than it has connections for, and a burst of gets. It answers all, and frees memory."""

import functools
import os
import resource
import socket
from collections import Counter

import by_hand
from fleet import Fleet, each
from harness import call, check, passed, wait_for
from memory import resident_mb

# With so many files a port keeps 256 connections of clients, of which one client's puts may have 170.
FILES, PUTS = 768, 400
by_hand.GRID = 128
by_hand.configure = functools.partial(by_hand.configure, up_mbit=50)
fleet = Fleet(size=8, gateways=0)
gateway = fleet.add_gateway("gateway")
gateway.kill()
gateway.start(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (FILES, FILES)))
fleet.wait_until_ready([gateway])


def begin_put(client: str) -> socket.socket:
    """Sends a small put. It waits until the gateway has taken the head in, so that no burst of strangers forms."""
    connection = socket.create_connection(("127.0.0.1", gateway.port))
    head = f"POST /put HTTP/1.1\r\nHost: x\r\nLarkspur-Client: {client}\r\nExpect: 100-continue\r\n"
    connection.sendall(f"{head}Connection: close\r\nContent-Length: 200\r\n\r\n".encode())
    connection.recv(len(b"HTTP/1.1 100 Continue\r\n\r\n"), socket.MSG_WAITALL)
    connection.sendall(os.urandom(200))
    return connection


def status_of(connection: socket.socket) -> bytes:
    with connection:
        return connection.recv(4096)[9:12]


fleet.wait_slots()
puts, quiet = [begin_put("busy") for _ in range(PUTS)], begin_put("quiet")
answers = [status_of(put) for put in puts]
check(set(answers) <= {b"200", b"503"}, f"every put is answered: {dict(Counter(answers))}")
check(set(answers[:150]) == {b"200"}, "those that came first are confirmed")
check(status_of(quiet) == b"200", "and so is another client's, which came last")

payload = os.urandom(2_000_000)
status, name = call(gateway.port, "/put", payload)
check(status == 200, "a put of nearly a whole blob is confirmed")
before = resident_mb(gateway.process)
for _ in range(4):
    served = each(lambda _: call(gateway.port, f"/get/0x{name.hex()}") == (200, payload), range(32))
    check(all(served), "32 gets of it at once are served")
wait_for("the memory is given back", lambda: resident_mb(gateway.process) < before + 15, 60)
passed()
