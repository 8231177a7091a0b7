"""Members vote and lose their disks. So do their clients, which are then a slot behind, and catch up."""

from fleet import Fleet, each
from harness import check, passed, wait_for

fleet = Fleet()
fleet.wait_slots(2)
announced = len(fleet.chain.slots)
wait_for("another slot is announced", lambda: len(fleet.chain.slots) > announced)
*behind, latest = fleet.chain.slots


def votes():
    return dict(fleet.chain.votes.get(int(latest["slot"]), {}))


def lose_disk_and_catch_up(node):
    node.kill(wipe=True)
    node.lose_fence()
    node.start()
    node.api.join(lambda: (fleet.chain.sets, behind))
    node.api.announce(latest)
    return node.ask("/chain/v1/status")[1]["latest_slot"]


wait_for("members vote on it", lambda: sum(vote["available"] for vote in votes().values()) >= 6)
voters = [fleet.nodes[int(number)] for number, vote in votes().items() if vote["available"]][:6]
check(set(each(lose_disk_and_catch_up, voters)) == {latest["slot"]}, "six of them are told of it again, in time")

fleet.wait_slots(2)
answers = [node.ask(f"/chain/v1/verdicts/{latest['slot']}") for node in voters]
again = [(answer["recorded"], bool(answer["vote"])) for status, answer in answers if status == 200]
check(not again, f"none decides it a second time {again or ''}")
fleet.wait_slots()
later = f"/chain/v1/verdicts/{fleet.chain.slots[fleet.slots_run - 1]['slot']}"
wait_for("they decide later slots", lambda: all(node.ask(later)[0] == 200 for node in voters), 5)
passed()
