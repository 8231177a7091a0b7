"""The example consensus client of release 0cca2d5f, byte for byte, drives today's programs."""

import hashlib
import subprocess
import sys
from pathlib import Path

import by_hand
from fleet import Member, each
from harness import about, available_verdicts, call, check, folder, passed, spawn, wait_for

SIZE, CLIENT = 6, Path("tests/support/chain-client-of-0cca2d5f.txt")
check(hashlib.sha256(CLIENT.read_bytes()).hexdigest().startswith("22893a6de4da0107"), "the client is unchanged")
builder = Member("builder", by_hand.configure("builder", SIZE, SIZE, up_mbit=100), "builder")
builder.start()
boot = about(builder.port)["record"]
nodes = [Member(f"node{number}", by_hand.configure(f"node{number}", number, SIZE, boot)) for number in range(SIZE)]
gateway, restarted = nodes[:2]
gateway.add_config("[gateway]\nenabled = true\nopen = true\n")
each(Member.start, nodes)
urls = [f"http://127.0.0.1:{member.port}" for member in [builder, *nodes]]
command = [sys.executable, "-u", CLIENT, "--slots", "100", "--jwt-secret", folder / "jwt.hex", "--builder", *urls]
client = spawn(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
wait_for("it joins them all", lambda: all(member.health() == 200 for member in [builder, *nodes]))
status, commitment = call(gateway.port, "/put", b"a payload")
check(status == 200, "it takes their votes, and they take its decision")
check(call(gateway.port, f"/get/0x{commitment.hex()}") == (200, b"a payload"), "and the payload is served")
restarted.kill()
restarted.start()
wait_for("it joins a restarted node, which decides again", lambda: available_verdicts(restarted.port))
client.kill()
check("Traceback" not in client.stdout.read(), "none of its threads has failed")
passed()
