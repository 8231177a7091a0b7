"""A reorganisation undoes a late root and the next handover, and mines the handover alone.

The terms are short, so the relay cannot wait for that root to be final. The put must still settle.
"""

from harness import check, need, passed, start, wait_for

need("anvil", modules=["Crypto"])
from evm import calldata
from signing_fleet import SigningFleet, slot_of

net = SigningFleet()
net.begin_term()
net.fleet.wait_slots(1)
slot = slot_of(commitment := net.put())
root = net.served(f"slots/{slot}")["certificate"]
net.deploy("--term", 0)
net.begin_term()
handover = wait_for("the first handover is certified", lambda: net.served("terms/0")["handover"])
net.evm.transact(net.contract, calldata("submit(bytes)", handover))
before = net.evm.rpc("evm_snapshot")
net.evm.transact(net.contract, calldata("submit(bytes)", root))
net.begin_term()
wait_for("the gateway lists the put", lambda: str(slot) in net.served("terms/0")["slots_with_puts"])

arguments = ["settlement", "relay", "--contract", net.contract, *net.ends(1)]
relay = start("relay", *arguments)
wait_for("another account sends the second handover", lambda: net.newest_term() == 2)
relay.kill()
relay.wait()
[sent] = net.evm.rpc("eth_getBlockByNumber", "latest", False)["transactions"]
signed = net.evm.rpc("eth_getRawTransactionByHash", sent)
net.evm.rpc("evm_revert", before)
check(net.newest_term() == 1 and not net.has_root(slot), "both are undone")
net.evm.rpc("eth_sendRawTransaction", signed)
wait_for("the handover is mined again", lambda: net.evm.rpc("eth_getTransactionReceipt", sent))
check(net.newest_term() == 2 and not net.has_root(slot), "it has overtaken the root")

start("relay-again", *arguments)
wait_for("the root is relayed again", lambda: net.has_root(slot))
check(net.verifies(net.served(f"proofs/{commitment}")), "and the contract verifies the put")
passed()
