"""A validator takes its own key off its host, and later replaces its network key without a restart or a lost slot."""

import signal

import chain_client
from fleet import Fleet
from harness import check, folder, output, passed, wait_for

# The node is in every committee.
chain_client.draw_committee = lambda randomness, validators, size: sorted(validators)[:size]
fleet = Fleet(size=6, gateways=0, meet_first=True)
node, chain = fleet.nodes[0], fleet.chain
identity, config = node.api.identity(), folder / f"{node.name}.toml"


def name_key(file: str) -> int:
    """Has the chain name a new network key for the node, and gives the first slot that has it."""
    validators = [{**identity, "network_key": output("keygen", file)}, *chain.sets[-1]["validators"][1:]]
    with chain.changed:
        first_slot: int = chain.next_number + 1
        chain.sets.append({**chain.sets[-1], "first_slot": str(first_slot), "validators": validators})
        chain.changed.notify_all()
    return first_slot


def lacks_a_key() -> bool:
    return any(found["check"] == "keys" and found["outcome"] == "failed" for found in node.api.call("/v1/checks"))


first = name_key("first.key")
node.kill()
(folder / f"{node.name}.key").unlink()
config.write_text(f'validator_key = "{identity["key"]}"' + config.read_text().replace(f"{node.name}.key", "first.key"))
node.start()
fleet.join([node])
events = node.api.events("vote,unsigned_vote")
topic, due = next(events)
check(topic == "unsigned_vote" and int(due["slot"]) >= first, "on its old folder, it asks its client to sign a vote")

second = name_key("second.key")
wait_for("it says that it lacks the next key", lacks_a_key)
config.write_text('network_key_files = ["second.key"]\n' + config.read_text())
node.process.send_signal(signal.SIGHUP)
for slot in range(int(due["slot"]) + 1, second + 2):
    topic, due = next(events)
    check((topic, due["slot"], due["validator"]) == ("unsigned_vote", str(slot), "0"), f"and does in slot {slot}")
    decision = wait_for("which is decided", lambda: chain.decisions.get(due["slot"]))
    check(due["header"] == decision["accepted"]["header"], "for that header")
check(not lacks_a_key(), "it no longer lacks a key")

output("keygen", "third.key")
config.write_text(config.read_text().replace("second.key", "third.key"))
node.process.send_signal(signal.SIGHUP)
fleet.wait_slots(2)
verdict = node.api.call(f"/chain/v1/verdicts/{fleet.slots_run - 1}")
check(verdict["ground"] and not lacks_a_key(), "a reload that lists only a further key leaves it the one in force")
passed()
