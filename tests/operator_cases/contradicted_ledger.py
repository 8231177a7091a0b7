"""A client that has re-synced contradicts a gateway's archive. It is refused, and nothing changes."""

import time
from pathlib import Path

from fleet import Fleet
from harness import call, check, passed
from rollup import NEVER_PUT, check_served, objects, put_batches, slots_of


def contents() -> dict[Path, bytes]:
    """The archive, without the gateway's probes and its note of what is disputed."""
    return {path: path.read_bytes() for path in objects(gateway) if path.parent.name not in ("probes", "disputes")}


fleet = Fleet(gateways=0)
chain, gateway = fleet.chain, fleet.add_gateway("gateway")
fleet.wait_until_ready([gateway])
batches = put_batches(gateway, 16)
fleet.wait_slots(2)
chain.unreachable = {gateway.api}
fleet.wait_slots()
before = contents()
*_, recorded, unrecorded = chain.decisions.values()
with_batches = chain.decisions[str(slots_of(batches)[0])]
other_header = {**with_batches["accepted"], "header": "0x" + "11" * 32}

lies = [
    ("a recorded slot was the chain's first", 409, {**recorded, "previous": None}),
    ("a new slot is the chain's first", 409, {**unrecorded, "previous": None}),
    ("the chain skipped a recorded slot", 409, {**unrecorded, "previous": recorded["previous"]}),
    ("a slot with batches had no blob", 409, {**with_batches, "accepted": None}),
    ("it had another blob", 409, {**with_batches, "accepted": other_header}),
    ("a slot follows itself", 400, {**unrecorded, "previous": unrecorded["slot"]["slot"]}),
    ("nothing of the slot before", 400, {"slot": unrecorded["slot"], "accepted": None}),
]
for lie, expected, decision in lies:
    # The gateway knows of no other slot, so only its archive can tell.
    gateway.kill()
    gateway.start()
    gateway.api.join(lambda: (chain.sets, []))
    status, why = gateway.ask("/chain/v1/decisions", decision)
    check(status == expected, f"told that {lie}, it says {status}: {why}")
time.sleep(2)
check(before == contents(), "the archive is as it was")

check(gateway.ask("/chain/v1/decisions", unrecorded)[0] == 200, "the truth is still taken")
status, why = fleet.nodes[0].ask("/chain/v1/decisions", {**unrecorded, "previous": None})
check(status == 409, f"a node with no archive goes by the announcements: {why}")
sound = fleet.add_gateway("sound", gateway.archive)
check_served(sound, batches, "by another gateway on that archive")
check(call(sound.port, NEVER_PUT)[0] == 404, "whose ledger is whole")
passed()
