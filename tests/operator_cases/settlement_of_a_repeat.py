"""Bytes from before a contract's first term are put again after its deployment. That confirmed put must settle."""
# known bug settlement-44: FAILED: the repeated put settles

import os

from harness import call, check, need, passed, wait_for

need("anvil", modules=["Crypto"])
from signing_fleet import SigningFleet

net = SigningFleet()
payload = os.urandom(3000)
net.begin_term()
net.fleet.wait_slots(1)
net.served(f"proofs/{net.put(payload)}")
net.begin_term()
net.fleet.wait_slots(2)
wait_for("the gateway is in the second term", lambda: net.served("terms/current")["term"] == "1")
net.deploy()
check(net.newest_term() == 1, "the contract begins with the second term")

repeated = net.relay(net.put(payload))
status, answer = call(net.port, "/put?namespace=again", payload)[:2]
check(status == 200 and net.relay(f"0x{answer.hex()}").returncode == 0, "a put into another namespace settles")
check(repeated.returncode == 0, "the repeated put settles")
passed()
