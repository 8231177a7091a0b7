"""Every user of the host can read a node's JWT secret, and so tell it any decision. It must refuse that file."""

from fleet import lone_node
from harness import LARKSPURD, check, folder, passed, start, wait_for

node = lone_node(0, 4)
(folder / "jwt.hex").chmod(0o644)
process = start(node.name, "node", "--config", f"{node.name}.toml", program=LARKSPURD)
wait_for("the node has started or ended", lambda: node.health() or process.poll() is not None)
check(process.poll() == 2, "the node refuses a JWT secret that everybody can read")
passed()
