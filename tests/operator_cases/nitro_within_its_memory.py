"""With batches of 16 MiB, no use of Nitro's route takes a gateway past 500 MB, or keeps another key from its gets."""
# Runs alone

import base64
import http.client
import json
import os
import sys
import threading
import time

import by_hand
from fleet import Fleet, each
from harness import check, need, passed
from keyed import BLOCK, KeyedGateway, nitro_call, peak_mb

need(modules=["Crypto"])
by_hand.use_full_size()
by_hand.TIMING = "member_down_mbit = 2000"
gateway = KeyedGateway(Fleet(size=4, gateways=0, meet_first=True), list("abcde"))
batch = os.urandom(16 << 20)
commitment = gateway.put("a", batch)


def ask(client: str, method: str) -> http.client.HTTPConnection:
    """Asks for the batch on a new connection, and reads nothing."""
    connection = http.client.HTTPConnection("127.0.0.1", gateway.port, timeout=150)
    headers = {"Authorization": f"Bearer {gateway.keys[client]}"}
    connection.request("POST", "/nitro", gateway.ethereum.recovery(commitment, method), headers)
    return connection


def idle_connections() -> None:
    encoded, connections = base64.b64encode(batch).decode(), []
    for client in "aaaaaaaabbbbccde":
        connections.append(ask(client, "recoverPayloadAndPreimages"))
        answer = json.load(connections[-1].getresponse())
        assert (result := answer.get("result")), answer
        assert [result["Payload"], *result["Preimages"]["3"].values()] == [encoded] * 2


def stalled_readers() -> None:
    def has_answer(answer: http.client.HTTPResponse) -> bool:
        return "result" in json.load(answer)

    connections = [[ask(client, "recoverPayload") for _ in range(6)] for client in "abc"]
    answers = [each(http.client.HTTPConnection.getresponse, own) for own in connections]
    check(gateway.call("e", f"/get/{commitment}") == (200, batch), "another key gets its batch beside stalled readers")
    # Had the get waited for their memory, it would have got that only when one of them was closed.
    counts = each(lambda own: sum(each(has_answer, own)), answers)
    check(all(counts), f"and they have their answers when they read on: {counts}")


def long_certificates() -> None:
    request = nitro_call("recoverPayload", "0x1", BLOCK, "0x" + "01" * (1 << 20))
    answers = each(lambda client: gateway.call(client, "/nitro", request)[1], list("abcde" * 32))
    check(any(b"not Larkspur's" in answer for answer in answers), "certificates of 1 MiB are judged")


def burst_of_stores() -> None:
    # A multiple of 32 bytes would be refused at once.
    request = nitro_call("store", "0x" + os.urandom(len(batch) - 1).hex(), "0x0")
    for _ in range(128):
        threading.Thread(target=gateway.call, args=("d", "/nitro", request), daemon=True).start()
    end = time.monotonic() + 15
    while time.monotonic() < end and peak_mb(gateway) <= 500:
        time.sleep(0.02)


for story in idle_connections, stalled_readers, long_certificates, burst_of_stores:
    if story.__name__ in sys.argv[1:] or not sys.argv[1:]:
        story()
        check(peak_mb(gateway) <= 500, f"{story.__name__}: the gateway has had at most {peak_mb(gateway)} MB")
passed()
