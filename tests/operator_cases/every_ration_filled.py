"""Eight keys fill all of a gateway's rations of memory at once, with whole blobs. It must stay under 500 MB."""
# Runs alone

import contextlib
import json
import os
import socket
import threading
import time

import by_hand
from fleet import Fleet
from harness import check, keccak256, need, passed
from keyed import KeyedGateway, nitro_call, peak_mb

need(modules=["Crypto"])
by_hand.use_full_size()
by_hand.TIMING = "member_down_mbit = 2000"
gateway = KeyedGateway(Fleet(size=4, gateways=0, meet_first=True), list("abcdefgh"))
blob = os.urandom(31 << 20)
kept: list[socket.socket] = []
commitment = gateway.put("a", blob)


def leave_a_stream_open(client: str) -> None:
    def hashed(chunk: bytes, *numbers: int) -> str:
        return "0x" + keccak256(chunk + b"".join(number.to_bytes(8) for number in numbers)).hex()

    batch = blob[: 16 << 20]
    numbers = [int(time.time()), 1, len(batch), len(batch), 0]
    start = nitro_call("startChunkedStore", *map(hex, numbers), hashed(b"", *numbers))
    if stream := json.loads(gateway.call(client, "/nitro", start)[1]).get("result", {}).get("BatchId"):
        chunk = nitro_call("sendChunk", stream, "0x0", "0x" + batch.hex(), hashed(batch, int(stream, 16), 0))
        gateway.call(client, "/nitro", chunk)


def send(client: str, line: str, length: int, *body: bytes) -> None:
    """Sends a request, or its beginning, and reads nothing."""
    kept.append(connection := socket.create_connection(("127.0.0.1", gateway.port)))
    head = f"{line} HTTP/1.1\r\nAuthorization: Bearer {gateway.keys[client]}\r\nContent-Length: {length}\r\n\r\n"
    with contextlib.suppress(OSError):
        for part in head.encode(), *body:
            connection.sendall(part)


for client in "abcd":
    leave_a_stream_open(client)
for _ in range(12):
    for client in gateway.keys:
        put, unfinished = ("POST /put", len(blob) + 8, os.urandom(8), blob), ("POST /put", len(blob) + 1, blob)
        for request in put, unfinished, (f"GET /get/{commitment}", 0):
            threading.Thread(target=send, args=(client, *request), daemon=True).start()
    time.sleep(4)
    print(f"{peak_mb(gateway)} MB")
check(peak_mb(gateway) <= 500, f"the gateway stays under 500 MB: it has had {peak_mb(gateway)}")
passed()
