"""Nodes restart early in a slot, so that they know nobody when the next is announced. None votes against it."""

# Runs alone: a roll call takes 256 validators.

import signal
import time

from fleet import Fleet, Member, each
from harness import check, passed, wait_for

fleet = Fleet(size=256, gateways=0)
fleet.wait_slots()
restarted = {number: fleet.nodes[number] for number in range(0, 256, 16)}


def restart(place, node):
    time.sleep(0.2 + 2.9 * place / len(restarted))
    node.kill()
    node.start()
    fleet.chain.join(node.api)
    # On loopback, discovery is so quick that it can overtake the announcement. A pause lets the
    # announcement come first, as it does where a round trip takes time.
    node.process.send_signal(signal.SIGSTOP)


def votes(slot):
    """Whether each of the restarted nodes that voted on `slot` said "available"."""
    return [vote["available"] for voter, vote in fleet.chain.votes.get(slot, {}).items() if int(voter) in restarted]


def signal_all(members: list[Member], number: signal.Signals) -> None:
    for member in members:
        member.process.send_signal(number)


def has_heard_of(node: Member, slot: int) -> bool:
    return node.ask("/chain/v1/status")[1]["latest_slot"] == str(slot)


def play_slot_after_restarts(paused=(), late=()):
    """Restarts the nodes and plays the next slot, without the members in `paused`.

    Those in `late` answer nobody until the restarted nodes have its announcement.
    Returns the slot, and the verdicts of the restarted nodes that joined in time to decide it.
    """
    fleet.sleep_until_next_start()
    slot = len(fleet.chain.slots)
    signal_all(late, signal.SIGSTOP)
    each(lambda it: restart(*it), list(enumerate(restarted.values())))
    wait_for("the next slot is announced", lambda: len(fleet.chain.slots) > slot)
    signal_all(paused, signal.SIGSTOP)
    time.sleep(1)
    signal_all(list(restarted.values()), signal.SIGCONT)
    if late:
        wait_for("they have heard of it", lambda: all(has_heard_of(node, slot) for node in restarted.values()))
        signal_all(late, signal.SIGCONT)
    wait_for("the next slot is over", lambda: fleet.slots_run > slot)
    signal_all(paused, signal.SIGCONT)
    answers = {node: node.ask(f"/chain/v1/verdicts/{slot}") for node in restarted.values()}
    return slot, {node: verdict for node, (status, verdict) in answers.items() if status == 200}


def grounds_logged(node: Member) -> list[str]:
    return [line["grounds"] for line in node.log() if "grounds" in line]


def has_warned(node, slot):
    return any(it.get("cause") == "thin_view" and it["slot"] == slot for it in node.log())


# A count holds in any view, so a node that finds its peers before the deadline may still pass.
slot, verdicts = play_slot_after_restarts()
check(fleet.chain.decisions[str(slot)]["accepted"], "the chain accepted its blob")
check(all(votes(slot)), f'none of them voted "unavailable" {votes(slot)}')
reasons = [verdict["reason"] for node, verdict in verdicts.items() if has_warned(node, slot)]
check(reasons, f"{len(reasons)} of them had a thin view when it was announced")
check(set(reasons) <= {"held", "counted", "thin_view"}, f"and each of those had a ground or blamed its view {reasons}")

# Without a blob they all have to give up, however soon after the announcement they find their peers.
others = [node for node in fleet.nodes if node not in restarted.values()]
slot, verdicts = play_slot_after_restarts(paused=[fleet.builder], late=others)
check(not fleet.chain.decisions[str(slot)]["accepted"], "the chain went without a blob")
check(not votes(slot), f"none of them voted {votes(slot)}")
unsure = [node for node, verdict in verdicts.items() if verdict["reason"] == "thin_view"]
check(unsure and len(unsure) == len(verdicts), f"{len(unsure)} of {len(verdicts)} abstained for a thin view")
check(all(has_warned(node, slot) for node in unsure), "and had said so in their logs")

fleet.wait_until_ready(list(restarted.values()))
node = unsure[0]
wait_for("its view is wide again", lambda: node.ask("/chain/v1/status")[1]["grounds"] == ["held", "counted"])
wait_for("as its log says", lambda: grounds_logged(node)[-1] == "held, counted")
check("none" in grounds_logged(node) and node.metric("ground_reachable") == 2, "and its metrics too")
slot = len(fleet.chain.slots)
wait_for("another slot is over", lambda: fleet.slots_run > slot)
check(votes(slot) and all(votes(slot)), 'once they are ready, its members among them vote "available"')
passed()
