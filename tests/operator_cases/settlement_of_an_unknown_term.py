"""A gateway that is newer than a payload's term proves that payload with the help of a source."""
# known bug open-4: BROKEN: the source's certificate is not fetched

import threading

from harness import check, need, passed

need("anvil", modules=["Crypto"])
from signing_fleet import SigningFleet

net = SigningFleet()
net.begin_term()
net.fleet.wait_slots(1)
net.served(path := f"proofs/{net.put()}")
net.begin_term()
# A client repeats only the terms that have not expired.
net.client.terms = net.client.terms[1:]
follower = net.fleet.add_gateway("follower", more=f'sources = ["http://127.0.0.1:{net.port}"]')
threading.Thread(target=net.client.keep_told, args=[follower.api, False], daemon=True).start()
net.port = follower.port
net.served("terms/1")
net.fleet.wait_slots(2)
check(net.status(path) == 200, "BROKEN: the source's certificate is not fetched")
passed()
