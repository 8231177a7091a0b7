"""A builder signs two blobs in one slot. The client gets evidence, which another process checks."""

import json
import os
import shutil
from typing import Any

import by_hand
from fleet import Fleet, Member
from harness import about, call, check, folder, passed, wait_for
from upsets import next_announcement

SIZE = 8
fleet = Fleet(size=SIZE, gateways=0, meet_first=True)
port = by_hand.configure("twin", SIZE, SIZE, about(fleet.nodes[0].port)["record"], up_mbit=100)
shutil.copy(folder / "builder.key", folder / "twin.key")
twin = Member("twin", port, "builder")
twin.start()
announce, twins_contact = fleet.chain.announce, about(twin.port)["contact"]


def as_told_to_twin(slot: Any) -> Any:
    """It names the twin's address, so that the twin does not stand by. It also starts a second late, since the
    builder would stop before its header had left if the twin's blob came first."""
    return slot | {"builder": slot["builder"] | twins_contact, "start_unix_us": str(int(slot["start_unix_us"]) + 10**6)}


fleet.chain.announce = lambda member, slot: announce(member, as_told_to_twin(slot) if member is twin.api else slot)
fleet.chain.add(twin.api)
wait_for("the second process knows the validators", lambda: twin.metric("peers") >= SIZE)


def ask(member: Member, path: str, body: bytes | None = None) -> Any:
    return call(member.port, f"/chain/v1/{path}", body, {"Authorization": f"Bearer {member.api.token()}"})


streams = {node: node.api.events("evidence") for node in fleet.nodes}
fleet.wait_slots()
slot = next_announcement(fleet)["slot"]
for builder in fleet.builder, twin:
    fleet.chain.announce(builder.api, fleet.chain.slots[-1])
headers = [json.loads(ask(builder, f"blobs/{slot}", os.urandom(30_000))[1]) for builder in (fleet.builder, twin)]
entry = {"slot": slot, "offence": "equivocation"}
witnesses = wait_for(
    "a node has seen both headers",
    lambda: [node for node in fleet.nodes if entry in node.api.call("/chain/v1/evidence")],
)
witness, judge = witnesses[0], fleet.builder
event = next(event for _, event in streams[witness] if entry.items() <= event.items())
check(all(header["signed_header"][2:] in event["evidence"] for header in headers), "its event has both")
evidence = bytes.fromhex(event["evidence"][2:])
check(ask(judge, f"evidence/{slot}", evidence[:149] + evidence[1:149])[0] == 422, "one header twice proves nothing")
fleet.wait_slots()
for node in fleet.nodes:
    for kept in node.api.call("/chain/v1/evidence"):
        status, answer = ask(judge, f"evidence/{slot}", ask(node, f"evidence/{slot}/{kept['offence']}")[1])
        check(status == 200 and kept.items() <= json.loads(answer).items(), f"{node.name} proves {kept['offence']}")
witness.kill()
witness.start()
check(ask(witness, f"evidence/{slot}/equivocation") == (200, evidence), "evidence outlives a restart")
check(ask(witness, "evidence/999/equivocation")[0] == 404, "and another slot has none")
passed()
