"""A node restarts after a slot with no blob, whose decision it is never sent. It reports no loss."""

import signal

from fleet import Fleet
from harness import check, passed, wait_for

fleet = Fleet(size=12)
node = fleet.nodes[-1]
fleet.chain.tell_decisions = lambda member, slot: None
fleet.wait_slots()
fleet.builder.process.send_signal(signal.SIGSTOP)
fleet.wait_slots()
fleet.builder.process.send_signal(signal.SIGCONT)
check(not fleet.chain.decisions[str(fleet.slots_run - 1)]["accepted"], "a slot has had no blob")

node.kill()
node.start()
fleet.join([node])
wait_for("the node looks for it", lambda: node.metric("custody_backlog_slots") > 0)
fleet.wait_until_ready([node])
check(node.metric("custody_lost_slots") == 0, "it has given up, and counts nothing as lost")
check(not any("beyond repair" in line["message"] for line in node.log()), "nor has it logged a loss")
passed()
