"""Bytes from the term before the current one are put again after a deployment. That confirmed put must settle."""

import os

from harness import call, check, need, passed, run, wait_for

need("anvil", modules=["Crypto"])
from signing_fleet import SigningFleet, slot_of

net = SigningFleet()
payload = os.urandom(3000)
net.begin_term()
net.fleet.wait_slots(1)
net.served(f"proofs/{net.put(payload)}")
net.begin_term()
net.fleet.wait_slots(2)
wait_for("the gateway is in the second term", lambda: net.served("terms/current")["term"] == "1")
refused = run("settlement", "deploy", "--term", 1, *net.ends())
check(refused.returncode == 2 and b"begin with term 0" in refused.stderr, "no contract begins with so young a term")
net.deploy()

repeated = net.relay(net.put(payload))
status, answer = call(net.port, "/put?namespace=again", payload)[:2]
check(status == 200 and net.relay(f"0x{answer.hex()}").returncode == 0, "a put into another namespace settles")
check(repeated.returncode == 0, "the repeated put settles")

# Another tool can deploy a contract that `deploy` would refuse.
net.contract = net.evm.deploy(net.served("terms/1")["encoding"])
old = net.put(payload)
check(net.relay(old).returncode == 1, "that contract cannot take the repeat")
status, answer = call(net.port, f"/put?after={slot_of(old)}", payload)[:2]
check(status == 200 and net.relay(f"0x{answer.hex()}").returncode == 0, "but it takes a fresh copy")
passed()
