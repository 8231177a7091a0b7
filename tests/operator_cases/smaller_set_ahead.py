"""The chain names a future set that is too small for a node's link. The node warns, and can still restart."""

import os

from fleet import lone_node
from harness import check, folder, passed, wait_for

node = lone_node(0, 800)
config = folder / f"{node.name}.toml"
config.write_text(config.read_text().replace("grid = 16", "grid = 512"))
node.start()
others = [{"validator": str(number), "key": "0x" + os.urandom(32).hex()} for number in range(1, 9000)]
large = {"first_slot": "0", "validators": [node.api.identity(), *others]}
small = {"first_slot": "1000", "validators": large["validators"][:300]}


def warnings():
    return sum(line["level"] == "ERROR" and line.get("first_slot") == 1000 for line in node.log())


node.api.join(lambda: ([large], []))
node.api.call("/chain/v1/validators", small)
wait_for("the node warns of the smaller set", lambda: warnings() == 1, 20)

node.kill()
node.start()
node.api.join(lambda: ([large, small], []))
wait_for("after a restart it warns again", lambda: warnings() == 2, 20)
check(node.process.poll() is None and node.health(), "and goes on running")

node.kill()
node.start()
life = node.api.call("/chain/v1/status")["life"]
node.ask("/chain/v1/join", {"life": life, "validator_sets": [small], "slots": [], "given": []})
check(node.process.wait(20) == 2, "but it refuses to start if that is the first set that it must serve")
passed()
