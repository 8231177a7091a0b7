"""What the OP Stack's programs need of a gateway: order, no frame that op-node drops, and refusals with no body."""

import functools
import http.client
import os
import socket
import struct
import time

import by_hand
from fleet import Fleet, each
from harness import call, check, keccak256, need, passed, wait_for

need(modules=["Crypto"])
FRAME_BYTES_MAX = 1_000_000
by_hand.GRID = 128
by_hand.configure = functools.partial(by_hand.configure, up_mbit=50)
fleet = Fleet(size=8)
gateway = fleet.gateways[0]
# As for a batcher that posts its commitments in order. The case `concurrent_batcher` has the default.
gateway.kill()
gateway.add_config("concurrent_frames = true\n")
gateway.start()
fleet.wait_until_ready([gateway])


def frame(size: int) -> bytes:
    return b"\0" + os.urandom(16) + struct.pack(">HI", 0, size) + os.urandom(size) + b"\1"


def begin_put(body: bytes, held_back: int = 0, path: str = "/put") -> socket.socket:
    """Sends a put, but for its last `held_back` bytes. It returns once the gateway has taken the head in."""
    connection = socket.create_connection(("127.0.0.1", gateway.port))
    head = f"POST {path} HTTP/1.1\r\nHost: x\r\nExpect: 100-continue\r\nContent-Length: {len(body)}\r\n\r\n"
    connection.sendall(head.encode())
    connection.recv(len(b"HTTP/1.1 100 Continue\r\n\r\n"), socket.MSG_WAITALL)
    connection.sendall(body[: len(body) - held_back])
    return connection


def status_of(connection: socket.socket) -> int:
    return int(connection.recv(4096).split()[1])


def has_answer(connection: socket.socket) -> bool:
    try:
        return bool(connection.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT))
    except BlockingIOError:
        return False


def keccak_path(body: bytes) -> str:
    return f"/0x00{keccak256(body).hex()}"


check(b'calls_total{call="put",code="503"} 0' in call(gateway.port, "/metrics")[1], "the failures' series start at 0")
status, why = call(gateway.port, "/put", frame(FRAME_BYTES_MAX + 1))
check(status == 413 and b"op-node" in why, f"a frame that op-node cannot parse gets {status}: {why[:200]!r}")
misnamed, behind = begin_put(b"no frame", held_back=1, path="/put" + keccak_path(b"other")), begin_put(frame(500))
misnamed.sendall(b"e")
each(fleet.put, [frame(FRAME_BYTES_MAX), os.urandom(FRAME_BYTES_MAX + 1000)])
check((status_of(misnamed), status_of(behind)) == (400, 200), "another payload's wrong digest fails no frame")

# The first two cannot share a blob, and the small ones fit beside the first.
puts = [begin_put(body) for body in [os.urandom(1_200_000), os.urandom(1_200_000), *map(frame, [500] * 4)]]
answered = [False]
while not all(answered):
    time.sleep(0.002)
    answered = [has_answer(put) for put in reversed(puts)]
    if answered != sorted(answered):
        check(False, f"no put is answered before an earlier one: {answered[::-1]}")
check({status_of(put) for put in puts} == {200}, "six puts in two slots are confirmed in the order in which they came")

batch, other = frame(500), os.urandom(500)
broken, later, bystander = begin_put(frame(500), held_back=1), begin_put(batch), begin_put(other)
broken.close()
check((status_of(later), status_of(bystander)) == (503, 200), "a frame fails with the one before it, and no other put")
slots = fleet.slots_run
first, second = (call(gateway.port, "/put", batch) for _ in range(2))
check(first == second and int.from_bytes(first[1][3:11]) <= slots, "its repeats are not published again")

# No builder takes this one, so it waits for as long as the test likes.
fleet.builder.kill()
waiting = begin_put(other := os.urandom(500))
check(call(gateway.port, "/get" + keccak_path(other))[0] == 503, "a payload that waits here is not denied")
waiting.close()
wait_for("a client that gives up is counted", lambda: gateway.metric('gateway_calls_total{call="put",code="499"}'))

for headers, has_body in [({"User-Agent": "Go-http-client/1.1"}, False), ({}, True)]:
    connection = http.client.HTTPConnection("127.0.0.1", gateway.port)
    connection.request("GET", "/get/0x07", headers=headers)
    answer = connection.getresponse()
    parts = (answer.status, bool(answer.read()), bool(answer.getheader("Larkspur-Message")))
    check(parts == (400, has_body, not has_body), f"with {headers}, a refusal has its message in one place")
passed()
