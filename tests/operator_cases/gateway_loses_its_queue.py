"""A gateway's `data_dir` is wiped while durable puts are queued. It publishes them from its archive, in order."""

import json
import os

from fleet import Fleet
from harness import call, check, passed, wait_for

fleet = Fleet(size=4, gateways=0, meet_first=True)
gateway = fleet.add_gateway("gateway")
fleet.wait_until_ready([gateway])


def queue(payload: bytes) -> str:
    code, body = call(gateway.port, "/v1/puts", payload)
    check(code == 202, f"a durable put gets 202: {body!r}")
    return str(json.loads(body)["id"])


def commitment(put: str) -> str:
    code, body = call(gateway.port, f"/v1/puts/{put}")
    if code == 404:
        check(False, "THE POINT: an acknowledged put is known")
    return str(json.loads(body).get("commitment", ""))


# A gateway that hears of no slot makes no offer.
fleet.chain.unreachable = frozenset([gateway.api])
gateway.kill()
gateway.start()
payloads = [os.urandom(1000) for _ in range(4)]
puts = [queue(payload) for payload in payloads[:3]]
gateway.kill(wipe=True)
gateway.start()
puts.append(queue(payloads[3]))
fleet.chain.unreachable = frozenset()
wait_for("all are published", lambda: all(map(commitment, puts)))
names = [commitment(put) for put in puts]
places = [(name[8:24], name[88:96]) for name in names]
check(places == sorted(places), f"in the order of their 202s: {places}")
check([call(gateway.port, f"/get/{name}")[1] for name in names] == payloads, "with their bytes")
passed()
