"""The manual's way to shorter slots: the chain gives the shorter notice, and then every process is restarted.

Each must be ready, and stay so, while the chain still has its old slots.
"""

import os
import time

from fleet import Fleet, Member, each
from harness import call, check, folder, passed

fleet = Fleet(size=4, meet_first=True)
members = [fleet.builder, *fleet.nodes]
fleet.chain.network = {**fleet.chain.network, "notice_ms": 4000}
fleet.wait_slots(2)


def restart(member: Member) -> None:
    config = folder / f"{member.name}.toml"
    member.kill()
    config.write_text(config.read_text().replace("[network]\n", "[network]\nslot_ms = 6000\nnotice_ms = 4000\n"))
    member.start()


each(restart, members)
check(all(it.api.call("/v1/node")["network"]["slot_ms"] == 6000 for it in members), "all have the shorter slots")
payload = os.urandom(2000)
check(call(fleet.gateways[0].port, f"/get/{fleet.put(payload)}") == (200, payload), "a put is served")
fleet.wait_until_ready(members)
goal, refusals = fleet.slots_run + 2, set()
while fleet.slots_run < goal:
    refusals |= {body for status, body in (call(it.port, "/health") for it in members) if status != 200}
    time.sleep(0.2)
check(not refusals, f"they are ready while the chain still has its old slots: {refusals}")
passed()
