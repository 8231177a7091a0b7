"""A node that is in no validator set knows no peer, so nothing can be read through it. It must not be ready."""

from fleet import Fleet, lone_node
from harness import about, call, check, passed, wait_for

fleet = Fleet(size=4, gateways=0, meet_first=True)
outsider = lone_node(9, 4, f'boot = ["{about(fleet.builder.port)["record"]}"]')
outsider.start()
fleet.chain.add(outsider.api)
wait_for("it has joined", lambda: b"first answer" not in call(outsider.port, "/health")[1])
fleet.wait_slots(2)
status, body = call(outsider.port, "/health")
check(outsider.metric("peers") == 0, "no validator talks to it")
check(status == 206 and b"peers" in body, f"it is not ready, and says why: {status} {body!r}")
passed()
