"""Two rollups offer 90% of each blob as durable puts, while their gateway and the builder are killed.

Every put that got a 202 is published, and another gateway's stream has each once and in order.
"""

import http.client
import json
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from fleet import Fleet
from harness import SLOT_S, about, call, check, passed, wait_for

ROLLUPS = ["red", "blue"]
PUTS_PER_SLOT = 24

fleet = Fleet(size=4, gateways=0)
gateway = fleet.add_gateway("gateway")
follower = fleet.add_gateway("follower", more='namespaces = ["red"]')
fleet.wait_until_ready([gateway, follower])
BYTES_MAX = int(about(gateway.port)["payload_bytes_max"])


def post(name: str) -> dict[str, bytes]:
    """Puts for three slots, repeating each put until it is acknowledged. Gives the payloads by ID, in order."""
    payloads, rng = {}, random.Random(name)
    for _ in range(3 * PUTS_PER_SLOT):
        payload = os.urandom(int(rng.uniform(0.1, 1.9) * 0.9 * BYTES_MAX / len(ROLLUPS) / PUTS_PER_SLOT))
        give_up = time.monotonic() + 10 * SLOT_S
        while (answer := call(gateway.port, f"/v1/puts?namespace={name}", payload))[0] not in (200, 202):
            assert answer[0] in (0, 503) and time.monotonic() < give_up, answer
            time.sleep(0.2)
        payloads[json.loads(answer[1])["id"]] = payload
        time.sleep(SLOT_S / PUTS_PER_SLOT)
    return payloads


def status(name: str, put: str) -> dict[str, Any]:
    return dict(json.loads(call(gateway.port, f"/v1/puts/{put}?namespace={name}")[1]))


def stream(name: str, last: int, headers: dict[str, str]) -> list[dict[str, Any]]:
    """The follower's listings, up to that of slot `last`."""
    connection = http.client.HTTPConnection("127.0.0.1", follower.port, timeout=60)
    connection.request("GET", f"/v1/namespaces/{name}/stream?from=0", headers=headers)
    listings = []
    for line in connection.getresponse():
        if line.startswith(b"data:"):
            listings.append(json.loads(line[5:]))
            if int(listings[-1]["slot"]) >= last:
                break
    connection.close()
    return listings


def audit(name: str, payloads: dict[str, bytes]) -> None:
    wait_for(f"{name}'s puts end", lambda: all(status(name, put).get("status") != "queued" for put in payloads))
    commitments = [status(name, put).get("commitment", "") for put in payloads]
    check(all(commitments), f"all {len(payloads)} are published")
    last = max(int(commitment[8:24], 16) for commitment in commitments)
    listings = stream(name, last - 2, {})
    listings += stream(name, last, {"Last-Event-ID": listings[-1]["slot"]})
    numbers = [slot for one in listings for slot in range(int(one["first_slot"]), int(one["slot"]) + 1)]
    check(numbers == list(range(last + 1)), "a stream that is resumed has every slot once")
    check([each for one in listings for each in one["commitments"]] == commitments, "and each put once, in order")
    served = [call(follower.port, f"/get/{commitment}")[1] for commitment in commitments]
    check(served == list(payloads.values()), "the follower serves their bytes")


with ThreadPoolExecutor() as pool:
    posting = pool.map(post, ROLLUPS)
    # Just after a blob was made, and before anybody knows what it holds.
    for victim, after_s in [(gateway, 0.2), (fleet.builder, 6), (gateway, 3.5)]:
        fleet.sleep_until_next_start()
        time.sleep(after_s)
        victim.kill()
        victim.start()
        fleet.join([victim])
    posted = dict(zip(ROLLUPS, posting, strict=True))
for rollup, own in posted.items():
    audit(rollup, own)
billed = follower.metric('gateway_payload_bytes_total{call="get",client=""}')
check(billed == sum(len(payload) for own in posted.values() for payload in own.values()), "its metrics have the bytes")

first_id, first = next(iter(posted["red"].items()))
code, body = call(gateway.port, "/v1/puts?namespace=red", first)
check((code, json.loads(body)) == (200, status("red", first_id)), "a repeat gives the same commitment")
wait_for("the follower keeps its namespace", lambda: list(follower.archive.glob(f"*/payloads/*/{first_id[4:]}")))
check(not list(follower.archive.glob(f"*/payloads/*/{next(iter(posted['blue']))[4:]}")), "and not the other")

for path, upload, expected, cause in [
    ("/v1/puts?namespace=Red", b"x", 400, "a namespace has"),
    ("/put?namespace=", b"x", 400, "a namespace has"),
    ("/v1/puts", b"", 400, "empty"),
    ("/v1/puts?namespace=red", bytes(BYTES_MAX), 413, f"at most {BYTES_MAX - 36}"),
    ("/v1/puts/0x12", None, 400, "a put's ID"),
    (f"/v1/puts/{first_id}?namespace=blue", None, 404, "no such durable put"),
    ("/v1/namespaces/red/stream", None, 400, "from=SLOT"),
    ("/v1/namespaces/red/slots/99999", None, 425, "not decided"),
]:
    code, body = call(gateway.port, path, upload)
    check(code == expected and cause in body.decode(), f"{path} gets {expected}, and says why")
passed()
