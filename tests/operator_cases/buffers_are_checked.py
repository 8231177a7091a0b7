"""A running node judges its socket's buffer by itself, since its operator may never run `doctor`."""

import json

from fleet import lone_node
from harness import call, check, passed, run, wait_for

node = lone_node(0, 4)
advice = run("doctor", "--config", "node0.toml").stdout.decode()
node.start()


def findings() -> dict[str, str]:
    return {found["check"]: found["message"] for found in json.loads(call(node.port, "/v1/checks")[1])}


wait_for("it has checked itself", lambda: "disk" in findings())
check("buffers" in findings() and findings()["buffers"] in advice, f"it finds what `doctor` does: {findings()}")
passed()
