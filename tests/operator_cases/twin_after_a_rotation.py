"""A validator replaces its network key. A process with the old key cannot end its node. One with the new key as its
`key_file`, and with another boot node, gives way before it has a verdict."""

import shutil
import signal

import by_hand
from fleet import Fleet, Member
from harness import about, check, folder, output, passed, wait_for
from upsets import start_with_clock

fleet = Fleet(size=4, gateways=0, meet_first=True)
node, chain = fleet.nodes[0], fleet.chain
identity, config = node.api.identity(), folder / f"{node.name}.toml"
validators = [{**identity, "network_key": output("keygen", "next.key")}, *chain.sets[-1]["validators"][1:]]
config.write_text('network_key_files = ["next.key"]\n' + config.read_text())
node.process.send_signal(signal.SIGHUP)
with chain.changed:
    first_slot = chain.next_number
    chain.sets.append({**chain.sets[-1], "first_slot": str(first_slot + 1), "validators": validators})
    chain.changed.notify_all()
wait_for("the old key is of no more use", lambda: len(chain.slots) > first_slot + 2)


def second_process(name: str, key: str, boot: Member) -> Member:
    member = Member(name, by_hand.configure(name, 0, 4, about(boot.port)["record"]))
    shutil.copy(folder / key, folder / f"{name}.key")
    file = folder / f"{name}.toml"
    file.write_text(f'validator_key = "{identity["key"]}"' + file.read_text())
    return member


# Its slow clock makes it seem the older of the two.
thief = second_process("thief", f"{node.name}.key", fleet.builder)
start_with_clock(thief, -45)
chain.add(thief.api)
fleet.wait_slots(2)
check(node.process.poll() is None, "the replaced key does not end the node")
thief.kill()

twin = second_process("twin", "next.key", fleet.nodes[3])
twin.start()
chain.add(twin.api)
wait_for("a second process with the new key ends with status 2", lambda: twin.process.poll() == 2)
check(not any((member.data / "verdicts").read_bytes() for member in (thief, twin)), "neither has recorded anything")
check(node.process.poll() is None, "and the node goes on")
passed()
