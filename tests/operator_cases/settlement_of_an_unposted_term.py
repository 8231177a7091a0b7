"""A consensus client repeats only unexpired terms, as bb811bb2 documents. A new gateway must still give an old proof.

`settlement_of_an_unknown_term` is the control: there the client posts the expired term too.
"""
# known bug open-4: FAILED: the follower proves a payload of the expired term

import threading
import time

from harness import check, need, passed, wait_for

need("anvil", modules=["Crypto"])
from signing_fleet import SigningFleet

net = SigningFleet()
net.begin_term(lasts_s=50)
net.fleet.wait_slots(1)
net.served(path := f"proofs/{net.put()}")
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
passed()
