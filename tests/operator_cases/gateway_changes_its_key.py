"""A gateway gets a new key while durable puts are queued. It publishes them, in order."""

import json
import os

from fleet import Fleet
from harness import call, check, folder, output, passed, wait_for

fleet = Fleet(size=4, gateways=0, meet_first=True)
gateway = fleet.add_gateway("gateway")
fleet.wait_until_ready([gateway])


def queue() -> str:
    code, body = call(gateway.port, "/v1/puts", os.urandom(1000))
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
puts = [queue() for _ in range(3)]
gateway.kill()
(folder / "gateway.key").unlink()
output("keygen", "gateway.key")
gateway.start()
puts.append(queue())
fleet.chain.unreachable = frozenset()
wait_for("all are published", lambda: all(map(commitment, puts)))
places = [(name[8:24], name[88:96]) for name in map(commitment, puts)]
check(places == sorted(places), f"in the order of their 202s: {places}")
passed()
