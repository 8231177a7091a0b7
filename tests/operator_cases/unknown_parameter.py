"""Every route refuses a query parameter that it does not know, and takes those of OP's and EigenDA's clients."""

import re

from fleet import Fleet
from harness import call, check, passed

fleet = Fleet(size=4, meet_first=True)
port = fleet.gateways[0].port
commitment = fleet.put(b"a batch")

status, said = call(port, "/put?namspace=my-rollup", b"a mistyped batch")
check(status == 400 and b"namspace" in said, f"THE POINT: a mistyped namespace is refused: {said!r}")

document = call(port, "/openapi.yaml")[1].decode()
routes = re.findall(r"^  (/\S*):\n    (get|post):", document, re.MULTILINE)
check(len(routes) > 30, f"set-up: the document has {len(routes)} routes")
for route, method in routes:
    # A validator has no routes of a builder's or of Nitro's, and says so with 400 too.
    status, said = call(port, re.sub(r"{\w+}", "1", route) + "?unknown=1", b"x" if method == "post" else None)
    check(status == 400 and (b"`unknown`" in said or b"no such route" in said), f"{route} refuses it: {said!r}")

for route, entry in re.findall(r"^  (/\S*):\n((?:    .*\n|\n)*)", document, re.MULTILINE):
    for name in re.findall(r"name: (\w+),?\s+in: query", entry):
        said = call(port, re.sub(r"{\w+}", "1", route) + f"?{name}=x")[1]
        check(b"unknown query" not in said, f"{route} knows its documented `{name}`")

status, answer = call(port, "/put?commitment_mode=standard", b"a batch")
check((status, f"0x{answer.hex()}") == (200, commitment), "EigenDA's put is confirmed")
for query in "commitment_mode=standard", "l1_inclusion_block_number=7", "":
    check(call(port, f"/get/{commitment}?{query}") == (200, b"a batch"), f"a get with ?{query} is served")
passed()
