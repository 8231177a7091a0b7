"""A file that turns silence off still starts a node. One that trusts it is refused, and told what to do."""

import subprocess

import by_hand
from fleet import Member
from harness import LARKSPURD, about, check, folder, passed, run

node = Member("node", by_hand.configure("node", 0, 4))
config = folder / "node.toml"
plain = config.read_text()
off = plain.replace("samples = 75\n", 'samples = 75\nsilence = "ignore"\nmember_down_mbit = 250\n')
for text, down_mbit in [(plain, 50), ('silence = "ignore"\nrandomness_lead_s = 4\n' + off, 250)]:
    config.write_text(text)
    node.start()
    network = about(node.port)["network"]
    check(network["member_down_mbit"] == down_mbit, f"the node publishes its network: {network}")
    node.kill()

for text in ('silence = "trust"\n' + plain, off.replace('"ignore"', '"trust"')):
    config.write_text(text)
    ended = subprocess.run([LARKSPURD, "node", "--config", config], capture_output=True, text=True, timeout=60)
    check(ended.returncode == 2 and "only then upgrade" in ended.stderr, f"trust is refused: {ended.stderr.strip()}")

config.write_text(plain.replace("grid = 16\n", "grid = 512\nmember_down_mbit = 250\n"))
ended_doctor = run("doctor", "--config", "node.toml")
said = next(line for line in ended_doctor.stdout.decode().splitlines() if line.split()[1:2] == ["blob"])
check(said.startswith("FAILED") and "7.0 of 32 MiB" in said, f"doctor holds a link of 50 against the chain's: {said}")
passed()
