"""A node or a builder that lacks the network key which the chain has named for it is not ready, and says why."""

import signal

from fleet import Fleet, Member
from harness import call, folder, output, passed, wait_for

fleet = Fleet(size=6, gateways=0, meet_first=True)
node, builder, chain = fleet.nodes[0], fleet.builder, fleet.chain


def with_new_key(member: Member) -> dict[str, str]:
    return {**member.api.identity(), "network_key": output("keygen", f"next-{member.name}.key")}


def lacks_its_key(member: Member) -> bool:
    status, body = call(member.port, "/health")
    return bool(status == 206 and b"network key" in body)


renewed = {"validators": [with_new_key(node), *chain.sets[0]["validators"][1:]], "builders": [with_new_key(builder)]}
with chain.changed:
    chain.sets.append({**chain.sets[0], **renewed, "first_slot": str(chain.next_number + 1)})
    chain.changed.notify_all()
for member in node, builder:
    wait_for(f"{member.name} says that it lacks its key", lambda: lacks_its_key(member))
    config = folder / f"{member.name}.toml"
    config.write_text(f'network_key_files = ["next-{member.name}.key"]\n{config.read_text()}')
    member.process.send_signal(signal.SIGHUP)
fleet.wait_until_ready([node, builder])
passed()
