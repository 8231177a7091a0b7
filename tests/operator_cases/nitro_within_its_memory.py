"""With batches of 16 MiB, no use of Nitro's route takes a gateway past 500 MB, or keeps another key from its gets."""
# Runs alone

import base64
import contextlib
import os
import sys
import threading
import time

import by_hand
from fleet import Fleet, each
from harness import check, need, passed
from keyed import KeyedGateway, RawSocket, nitro_call, peak_mb

need(modules=["Crypto"])
by_hand.use_full_size()
by_hand.TIMING = "member_down_mbit = 2000"
gateway = KeyedGateway(Fleet(size=4, gateways=0, meet_first=True), list("abcde"))
batch = os.urandom(16 << 20)
commitment = gateway.put("a", batch)


def close(sockets: list[RawSocket]) -> None:
    for socket in sockets:
        socket.input.close()
        socket.connection.close()


def idle_sockets() -> None:
    request = gateway.ethereum.recovery(commitment, "recoverPayloadAndPreimages")
    encoded = base64.b64encode(batch).decode()
    sockets = [RawSocket(gateway, client) for client in "aaaaaaaabbbbccde"]
    for socket in sockets:
        socket.send(request)
        answer = socket.receive()
        assert (result := answer.get("result")), answer
        assert [result["Payload"], *result["Preimages"]["3"].values()] == [encoded] * 2
    close(sockets)


def unread_pongs() -> None:
    socket, pings = RawSocket(gateway, "a"), RawSocket.frame(bytes(125), RawSocket.PING) * 8000
    # The gateway may close a socket that reads nothing.
    with contextlib.suppress(ConnectionError):
        for _ in range(560):
            socket.connection.sendall(pings)
    close([socket])


def stalled_readers() -> None:
    sockets = [RawSocket(gateway, client) for client in "abc"]
    for socket in sockets:
        for _ in range(6):
            socket.send(gateway.ethereum.recovery(commitment, "recoverPayload"))
        socket.input.peek(1)
    check(gateway.call("e", f"/get/{commitment}") == (200, batch), "another key gets its batch beside stalled readers")
    # Had the get waited for their memory, it would have got that only when one of them was closed.
    counts = each(lambda socket: sum("result" in socket.receive() for _ in range(6)), sockets)
    check(all(counts), f"and they have their answers when they read on: {counts}")
    close(sockets)


def burst_of_stores() -> None:
    request = nitro_call("store", "0x" + os.urandom(len(batch)).hex(), "0x0")
    frame = RawSocket.frame(request)

    def over_socket() -> None:
        socket = RawSocket(gateway, "d")
        with contextlib.suppress(OSError):
            for _ in range(16):
                socket.connection.sendall(frame)

    def over_http() -> None:
        gateway.call("d", "/nitro", request)

    for send in [over_socket] * 4 + [over_http] * 64:
        threading.Thread(target=send, daemon=True).start()
    end = time.monotonic() + 15
    while time.monotonic() < end and peak_mb(gateway) <= 500:
        time.sleep(0.02)


for story in idle_sockets, unread_pongs, stalled_readers, burst_of_stores:
    if story.__name__ in sys.argv[1:] or not sys.argv[1:]:
        story()
        check(peak_mb(gateway) <= 500, f"{story.__name__}: the gateway has had at most {peak_mb(gateway)} MB")
passed()
