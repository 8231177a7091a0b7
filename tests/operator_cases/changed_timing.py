"""A chain halves its slots. Verdicts, custody and the archive are kept, and a node on the old timing is refused."""

import os

from fleet import Fleet, Member, each
from harness import about, call, check, folder, passed, run, wait_for

SHORT = "samples = 75\nslot_ms = 6000\ndeadline_ms = 3000\n"

fleet = Fleet(size=4, meet_first=True)
chain, gateway, laggard = fleet.chain, fleet.gateways[0], fleet.nodes[-1]
old_payload, new_payload = os.urandom(2000), os.urandom(2000)
old_commitment = fleet.put(old_payload)
fleet.wait_slots()
old_slot = max(int(slot) for slot, decision in chain.decisions.items() if decision["accepted"])


def old_verdicts() -> list[tuple[str | None, str]]:
    answers = [node.api.call(f"/chain/v1/verdicts/{old_slot}") for node in fleet.nodes]
    return [(answer["header"], answer["reason"]) for answer in answers]


def restart(member: Member, before: str = "samples = 75\n", after: str = SHORT) -> None:
    member.kill()
    config = folder / f"{member.name}.toml"
    config.write_text(config.read_text().replace(before, after))
    member.start()


verdicts = old_verdicts()
each(restart, [fleet.builder, *fleet.nodes])
fleet.join([fleet.builder, *fleet.nodes])
chain.network = about(gateway.port)["network"]
check(chain.network["notice_ms"] == 3000, f"the notice follows the slot and the deadline: {chain.network}")
check(old_verdicts() == verdicts, "the verdicts are as before")


def last_gap_us() -> int:
    return int(chain.slots[-1]["start_unix_us"]) - int(chain.slots[-2]["start_unix_us"])


wait_for("slots are 6 s apart", lambda: last_gap_us() == 6_000_000)
new_commitment = fleet.put(new_payload)
for commitment, payload in [(old_commitment, old_payload), (new_commitment, new_payload)]:
    check(call(gateway.port, f"/get/{commitment}") == (200, payload), "the archive gives the payload")
read = run("get", "--node", f"http://127.0.0.1:{laggard.port}", "--slot", str(old_slot))
check(read.returncode == 0, f"custodians serve the old slot: {read.stderr.decode().strip()}")

restart(laggard, before=SHORT, after="samples = 75\n")
life = laggard.ask("/chain/v1/status")[1]["life"]
join = {"life": life, "validator_sets": chain.sets, "slots": chain.slots, "given": []}
status, message = laggard.ask("/chain/v1/join", join)
check(status == 409 and "slot_ms" in message, f"a node that expects 12 s refuses the chain: {message}")
check(any(laggard.data.rglob(f"*{old_slot}.columns")), "and keeps its custody")
passed()
