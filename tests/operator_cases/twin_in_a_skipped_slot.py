"""The chain skips one slot, and a second process on a member's key starts meanwhile. The later one must end."""

import shutil
import threading

import by_hand
import fleet as fleets
from fleet import FaultyChain, Fleet, Member
from harness import about, check, folder, passed, wait_for

is_skipping, has_joined = threading.Event(), threading.Event()


class SkippingChain(FaultyChain):
    def run_slot(self) -> object:
        if len(self.slots) == 2:
            is_skipping.set()
            has_joined.wait()
            self.genesis += self.slot_s
            self.next_number += 1
        return super().run_slot()


vars(fleets)["FaultyChain"] = SkippingChain
fleet = Fleet(size=4, gateways=0, meet_first=True)
first = fleet.nodes[0]
twin = Member("twin", by_hand.configure("twin", 0, 4, about(fleet.builder.port)["record"]))
shutil.copy(folder / f"{first.name}.key", folder / "twin.key")
wait_for("two slots are over", is_skipping.is_set)
twin.start()
fleet.chain.add(twin.api)
has_joined.set()
wait_for("one of them ends", lambda: first.process.poll() or twin.process.poll())
ends = first.process.poll(), twin.process.poll()
check(ends == (None, 2), f"the first runs on, and the later one ends: {ends}")
passed()
