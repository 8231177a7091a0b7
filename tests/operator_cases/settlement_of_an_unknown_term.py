"""A gateway that is newer than a payload's term proves that payload with the help of a source."""

import threading
import time

from harness import check, need, passed, wait_for

need("anvil", modules=["Crypto"])
from signing_fleet import SigningFleet

net = SigningFleet()
net.begin_term(lasts_s=50)
net.fleet.wait_slots(1)
proof = net.served(path := f"proofs/{net.put()}")
net.begin_term()
expiry = int(net.client.terms[0]["expiry_unix_s"])
wait_for("the first term expires", lambda: time.time() > expiry)
net.fleet.wait_slots(2)
follower = net.fleet.add_gateway("follower", more=f'sources = ["http://127.0.0.1:{net.port}"]')
# By its first decision, a gateway knows which terms have expired.
net.fleet.wait_until_ready([follower])
threading.Thread(target=net.client.keep_told, args=[follower.api, False], daemon=True).start()
net.port = follower.port
check(net.served(path) == proof, "it gives the same proof as its source")
passed()
