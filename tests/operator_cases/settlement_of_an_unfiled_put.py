"""A list of puts that is called complete has every confirmed one, after a crash and on an unmounted archive."""

import shutil

from harness import check, need, passed, wait_for

need("anvil", modules=["Crypto"])
from signing_fleet import SigningFleet, slot_of

net = SigningFleet()
gateway = net.gateway
net.begin_term()
net.fleet.wait_slots(1)
slot = slot_of(commitment := net.put())
net.served(f"proofs/{commitment}")
wait_for("its root is archived", lambda: list(gateway.archive.glob(f"*/settlement/roots/{slot}")))
net.begin_term()
net.fleet.wait_slots(2)


def restart() -> None:
    """Starts the gateway, whose client has forgotten the slot as it would after an hour."""
    net.fleet.chain.forgetful = {gateway.api}
    gateway.start()
    net.served("terms/current")


# A gateway that dies just after a put's 200 leaves this archive.
gateway.kill()
for filed in list(gateway.archive.glob("**/settlement/puts")):
    shutil.rmtree(filed)
restart()
term = wait_for("the list is complete", lambda: not (served := net.served("terms/0"))["incomplete"] and served)
is_found = term["slots_with_puts"] == [str(slot)]

gateway.kill()
restart()
gateway.archive.rename(gateway.archive.with_suffix(".unmounted"))
gateway.archive.mkdir(exist_ok=True)
term, status = net.served("terms/0"), net.status(f"slots/{slot}")
is_honest = term["incomplete"] or term["slots_with_puts"] == [str(slot)]
check(is_found and is_honest, f"neither a crash ({is_found}) nor an unmounted archive ({is_honest}) hides the put")
check(status not in (404, 410), "and its root is not given up")
passed()
