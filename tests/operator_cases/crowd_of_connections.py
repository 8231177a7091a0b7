"""Two keys open 4,000 connections, and begin a long request on each. Those must fit beside the budget for payloads."""
# known bug ports-21: FAILED: the connections leave room for the payloads

import resource

from fleet import Fleet
from harness import check, need, passed
from keyed import KeyedGateway, peak_mb

need(modules=["Crypto"])
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
LIMIT_MB, PAYLOADS_MB = 500, (320 << 20) // 10**6

gateway, kept = KeyedGateway(Fleet(size=4, gateways=0, meet_first=True), ["a", "b"]), []
for client in "ab" * 2000:
    kept.append(connection := gateway.open(client, "/get/malformed")[1])
    connection.sendall(b"GET /health HTTP/1.1\r\nPadding: " + b"x" * 30_000)
peak = peak_mb(gateway)
check(peak + PAYLOADS_MB <= LIMIT_MB, f"the connections leave room for the payloads: it has {peak} MB without any")
passed()
