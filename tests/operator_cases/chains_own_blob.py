"""A consensus client gives its builder a slot's blob, gets the header, and finds that header in the verdicts."""

import json
import os
from typing import Any

from fleet import Fleet, Member
from harness import call, check, passed, run, wait_for
from upsets import next_announcement

CAPACITY = 32 << 10
fleet = Fleet(size=6, meet_first=True)
node, blob = fleet.nodes[1], os.urandom(CAPACITY)
slot = next_announcement(fleet)["slot"]
fleet.chain.announce(fleet.builder.api, fleet.chain.slots[-1])
fleet.chain.announce(node.api, fleet.chain.slots[-1])


def give(data: bytes, to: Member = fleet.builder, number: str = slot) -> tuple[int, Any]:
    status, body = call(to.port, f"/chain/v1/blobs/{number}", data, {"Authorization": f"Bearer {to.api.token()}"})
    return status, json.loads(body)


check(give(blob + b"!")[0] == 413, "a blob that does not fit is refused")
check(give(blob, number="999")[0] == 404 and give(blob, node)[0] == 409, "so are another slot and another process")
status, header = give(blob)
check(status == 200 and header["length"] == str(CAPACITY), "a full blob gets its header")
check(give(blob) == (200, header) and give(b"other")[0] == 409, "it may be repeated, and not replaced")
decision = wait_for("the slot is decided", lambda: fleet.chain.decisions.get(slot))
check(decision["accepted"]["header"] == header["header"], "the chain accepts that header")
check(give(b"other")[0] == 409, "nothing is signed after the start")
fleet.wait_slots()
check(run("get", "--slot", slot, "--node", f"127.0.0.1:{node.port}").stdout == blob, "a reader gets those very bytes")
node.kill()
node.start()
verdict = node.api.call(f"/chain/v1/verdicts/{slot}")
check(header.items() <= verdict.items(), "a verdict has the signed header and the length, also after a restart")
fleet.join([node])
fleet.put(b"rollups have the slots that the chain leaves")
passed()
