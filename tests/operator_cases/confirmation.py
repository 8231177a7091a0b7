"""An exchange asks its node to confirm blobs. The answer comes as an event and when asked, and survives a restart."""

from fleet import Fleet
from harness import check, passed, wait_for

fleet = Fleet()
node = fleet.nodes[5]


def status(slot):
    return node.ask(f"/chain/v1/confirmations/{slot}")


def outcomes(name):
    grounds = "held", "counted", "none"
    return sum(node.metric(f'confirmations_total{{ground="{ground}",outcome="{name}"}}') for ground in grounds)


commitment = fleet.put(b"a deposit")
slot, header = str(int(commitment[8:24], 16)), f"0x{commitment[24:88]}"
confirmed = {"slot": slot, "status": "confirmed", "header": header}
check(node.api.confirm(slot) == header, "a node confirms the blob that the chain accepted")
check(status(slot) == (200, confirmed), "and says so when asked")
wait_for("and in its metrics", lambda: outcomes("confirmed"))
check(status(10**6)[0] == 404, "a slot that was never announced is unknown")
check(fleet.builder.ask(f"/chain/v1/confirmations/{slot}", {})[0] == 503, "a builder confirms nothing")

node.kill()
node.start()
check(status(slot) == (200, {**confirmed, "status": "pending", "header": None}), "after SIGKILL its blob is pending")
fleet.join([node])
wait_for("it reads the blob back", lambda: status(slot)[1]["status"] != "pending")
check(status(slot) == (200, confirmed), "the confirmation has survived SIGKILL")
check(not outcomes("unconfirmed"), "and was never denied")

node.kill(wipe=True)
node.start()
fleet.join([node])
events = node.api.events("confirmation")
wait_for("with an empty disk it is ready again", lambda: node.health() == 200)
node.api.call(f"/chain/v1/confirmations/{slot}", {})
check(next(data for _, data in events if data["slot"] == slot) == confirmed, "asked again, it confirms by an event")

fleet.wait_slots()
fleet.builder.kill()
fleet.wait_slots()
empty = str(fleet.slots_run - 1)
unconfirmed = {"slot": empty, "status": "unconfirmed", "header": None}
events = node.api.events("confirmation")
check(node.api.call(f"/chain/v1/confirmations/{empty}", {})["status"] == "pending", "a slot with no blob is tried")
check(next(data for _, data in events if data["slot"] == empty) == unconfirmed, "and is unconfirmed in the end")
check(wait_for("which is counted", lambda: outcomes("unconfirmed")) == 1, "once")
node.kill()
node.start()
fleet.join([node])
check(status(empty) == (200, unconfirmed), "and is still so after a restart")
passed()
