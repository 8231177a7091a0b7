"""A consensus client repeats only unexpired terms, as it may. A new gateway must still give an old proof.

`settlement_of_an_unknown_term` is the control: there the client posts the expired term too.
"""

import shutil
import threading
import time

from harness import check, need, passed, wait_for

need("anvil", modules=["Crypto"])
from evm import calldata
from signing_fleet import SigningFleet

net = SigningFleet()
net.begin_term(lasts_s=50)
net.fleet.wait_slots(1)
proof = net.served(path := f"proofs/{net.put()}")
net.deploy("--term", 0)
slot = int(proof["slot"])
net.evm.transact(net.contract, calldata("submit(bytes)", net.served(f"slots/{slot}")["certificate"]))
net.begin_term()
expiry = int(net.client.terms[0]["expiry_unix_s"])
wait_for("the first term expires", lambda: time.time() > expiry)
net.client.terms = net.client.terms[1:]
follower = net.fleet.add_gateway("follower", more=f'sources = ["http://127.0.0.1:{net.port}"]')
net.fleet.wait_until_ready([follower])
threading.Thread(target=net.client.keep_told, args=[follower.api, False], daemon=True).start()
net.port = follower.port
net.served("terms/1")
net.fleet.wait_slots(2)
check(net.status(path) == 200, "the follower proves a payload of the expired term")
check(net.served(path) == proof, "and its proof is the source's")

# This one is not told of the payload's slot, so it can get no blob, as if the hour were over.
late = net.fleet.add_gateway("late", more=f'sources = ["http://127.0.0.1:{net.gateway.port}"]')
late.kill()
net.fleet.chain.forgetful = {late.api}
shutil.rmtree(late.archive)
shutil.rmtree(late.data)
late.start()
net.port = late.port
root = net.evm.view(net.contract, "receipt(uint64)", slot)[:32].hex()
check(net.verifies(net.served(f"{path}?slot={slot}&root=0x{root}")), "with the contract's root it needs no blob")
check(net.verifies(net.served(f"{path}?root=0x{root}")), "nor a slot, if that is the commitment's own")
check(net.relay(path.removeprefix("proofs/"), "--patience", 5).returncode == 0, "a relay names that root by itself")
check(net.status(path) != 200, "and keeps nothing on a client's word")
for query in f"slot={slot}&root=0x{root[::-1]}", f"slot={slot + 1}&root=0x{root}", f"root=0x{root[::-1]}":
    check(net.status(f"{path}?{query}") not in (0, 200), "a source's listings count only for the root and slot named")
passed()
