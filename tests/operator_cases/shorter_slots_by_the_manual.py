"""The manual's way to shorter slots restarts every process first, and waits for each batch to be ready."""
# known bug health-5: FAILED: it is ready while the chain still has its old timing

from fleet import Fleet
from harness import call, check, folder, passed

fleet = Fleet(size=4, gateways=0, meet_first=True)
node = fleet.nodes[0]
config = folder / f"{node.name}.toml"
node.kill()
config.write_text(config.read_text().replace("[network]\n", "[network]\nslot_ms = 6000\n"))
node.start()
fleet.wait_slots(4)
check(node.api.call("/v1/node")["network"]["slot_ms"] == 6000, "it has the shorter slots")
status, body = call(node.port, "/health")
check(status == 200, f"it is ready while the chain still has its old timing: {body!r}")
passed()
