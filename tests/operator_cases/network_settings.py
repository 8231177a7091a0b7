"""A file from before silence was a setting of the network still starts a node, which says what to change."""

import subprocess

import by_hand
from fleet import Member
from harness import LARKSPURD, about, check, folder, passed, run, wait_for

node = Member("node", by_hand.configure("node", 0, 4))
config = folder / "node.toml"
plain = config.read_text()
config.write_text('silence = "trust"\nrandomness_lead_s = 4\n' + plain)
node.start()
network = about(node.port)["network"]
check((network["silence"], network["member_down_mbit"]) == ("ignore", 50), f"its network has the defaults: {network}")
wait_for("it warns that the key has no effect", lambda: any("has no effect" in it["message"] for it in node.log()))
node.kill()

trusting = plain.replace("samples = 75\n", 'samples = 75\nsilence = "trust"\nmember_down_mbit = 250\n')
config.write_text(trusting)
ended = subprocess.run([LARKSPURD, "node", "--config", config], capture_output=True, text=True, timeout=60)
check(ended.returncode == 2 and "randomness_lead_s" in ended.stderr, f"trust needs the lead: {ended.stderr.strip()}")
config.write_text("randomness_lead_s = 4\n" + trusting)
node.start()
network = about(node.port)["network"]
check((network["silence"], network["member_down_mbit"]) == ("trust", 250), "with it, the node publishes both settings")
node.kill()

config.write_text(plain.replace("grid = 16\n", "grid = 512\nmember_down_mbit = 250\n"))
ended_doctor = run("doctor", "--config", "node.toml")
said = next(line for line in ended_doctor.stdout.decode().splitlines() if line.split()[1:2] == ["blob"])
check(said.startswith("FAILED") and "7.0 of 32 MiB" in said, f"doctor holds a link of 50 against the chain's: {said}")
passed()
