"""`colluders_max` may change until it has decided who keeps what. After that a start with another is refused."""

import subprocess
from types import SimpleNamespace

import by_hand
import chain_client
from fleet import Absent, Member
from harness import LARKSPURD, check, folder, passed, wait_for

by_hand.TIMING = "colluders_max = 0.5"
builder = Member("builder", by_hand.configure("builder", 2, 2), "builder")
node = Member("node", by_hand.configure("node", 0, 2))
builder.start()
node.start()
absent = Absent(1).identity()
validators = [node.api, SimpleNamespace(identity=lambda: absent)]
chain = chain_client.Chain(builder.api, [node.api], validators, version=1)
config = folder / "node.toml"
text = config.read_text()


def announce() -> None:
    columns = node.data / f"{int(chain.announce_slot()['slot']):010}.columns"
    wait_for("the node prepares for a slot", columns.exists)


def stop_and_set(colluders_max: str) -> None:
    node.kill()
    config.write_text(text.replace("colluders_max = 0.5", f"colluders_max = {colluders_max}"))


announce()
stop_and_set("0.6")
node.start()
check(node.health(), "the setting can change while sets have version 1 and no stakes")

chain.change_validators(chain.next_number, validators, version=2)
announce()
stop_and_set("0.34")
ended = subprocess.run([LARKSPURD, "node", "--config", config], capture_output=True, text=True, timeout=60)
check(ended.returncode == 2 and "network.colluders_max" in ended.stderr, f"later it is refused: {ended.stderr.strip()}")

stop_and_set("0.6")
node.start()
check(node.health(), "the old value still starts the node")
stop_and_set("0.34")
(node.data / "colluders-0.6").unlink()
node.start()
check(node.health(), "and so does the new one, once the operator has removed the mark")
passed()
