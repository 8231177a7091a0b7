"""A restarted node takes a second over each of an hour's decisions. The example client announces slots meanwhile."""

import time

import fleet as fleets
from harness import check, passed, wait_for
from upsets import made_up_slot, next_announcement

EARLIER_SLOTS = 300


class AnHourOld(fleets.FaultyChain):
    """The example client, on a chain that has had an hour of slots with no blob."""

    def add(self, member):
        if not self.slots:
            self.first_start, self.next_number = int(time.time()) + 12 - 12 * EARLIER_SLOTS, EARLIER_SLOTS
            for number in range(EARLIER_SLOTS):
                self.slots.append(made_up_slot(number, self.first_start + 12 * number, [0, 1], self.builder))
                previous = str(number - 1) if number else None
                self.decisions[str(number)] = {"slot": self.slots[-1], "previous": previous, "accepted": None}
        super().add(member)

    def run_slot(self):
        self.genesis = self.first_start
        return super().run_slot()


def slowly(path, *body):
    if path == "/chain/v1/decisions":
        time.sleep(1)
        taken.append(body)
    return at_once(path, *body)


fleets.FaultyChain = AnHourOld
fleet = fleets.Fleet(size=4, gateways=0)
node = fleet.nodes[1]
node.kill()
taken, at_once, node.api.call = [], node.api.call, slowly
node.start()
wait_for("the client begins to send the hour's decisions", lambda: len(taken) > 2)
slot, before = int(next_announcement(fleet)["slot"]), len(taken)
wait_for("the node hears of the next slot", lambda: int(node.ask("/chain/v1/status")[1]["latest_slot"]) >= slot, 30)
check(len(taken) - before < 30, "long before it has the hour")
wait_for("and the decisions go on", lambda: len(taken) > before + 5)
passed()
