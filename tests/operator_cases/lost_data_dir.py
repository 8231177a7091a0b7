"""The `data_dir` of a node with a gateway is removed under it, and then replaced. The archive is not in it."""

import shutil

from fleet import Fleet, Member, each
from harness import check, folder, passed, run
from rollup import check_served, put_batches

fleet = Fleet()
node, config = fleet.gateways[0], folder / "node0.toml"
node.kill()
by_default = config.read_text().replace(f'[archive]\nlocation = "{node.archive.name}"\n', "")
config.write_text(by_default)
node.archive.rename(folder / "archive")
node.start()
fleet.wait_until_ready([node])
batches = put_batches(node, 8)

node.data.rename(folder / "removed")
fleet.wait_slots(3)
check(not node.data.exists(), "the gateway does not make the folder anew, without its lock")
check(node.health() == 503, "and the node stays unhealthy")
node.data.mkdir()
fleet.wait_slots(2)
check(not any(node.data.iterdir()) and node.health() == 503, "nor does it move into a folder that it has not locked")

fleet.chain.unreachable = {member.api for member in fleet.nodes[1:]}
each(Member.kill, fleet.nodes)
node.start()
check_served(node, batches, "with a new `data_dir` and no custodian")

node.kill()
config.write_text(f'{by_default}[archive]\nlocation = "{node.data.name}/kept"\n')
refused = run("node", "--config", config.name)
check(refused.returncode == 2 and b"inside `data_dir`" in refused.stderr, "an archive inside it is refused")
config.write_text(by_default)
shutil.move(folder / "archive", node.data)
refused = run("node", "--config", config.name)
check(refused.returncode == 2 and b"move it" in refused.stderr, "and one that was left there is not ignored")
passed()
