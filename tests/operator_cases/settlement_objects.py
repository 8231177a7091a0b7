"""A gateway repairs its settlement objects, lists every put under its own term, and never takes a proof away."""

import json
import os
import threading
from pathlib import Path

from harness import call, check, keccak256, need, passed, wait_for

need("anvil", modules=["Crypto"])
from signing_fleet import SigningFleet, slot_of

net = SigningFleet()
fleet, gateway = net.fleet, net.gateway


def stored(name: str) -> Path:
    return wait_for(f"{name} is archived", lambda: next(gateway.archive.glob(f"*/settlement/{name}"), None))


def listed(term: int) -> list[int]:
    return list(map(int, json.loads(call(gateway.port, f"/v1/settlement/terms/{term}")[1]).get("slots_with_puts", [])))


net.begin_term()
fleet.wait_slots(1)
payload = os.urandom(2000)
keccak, slot = f"0x00{keccak256(payload).hex()}", slot_of(net.put(payload))
first = net.served(f"proofs/{keccak}")
net.begin_term(is_void=True)
answer = wait_for("the same bytes are put again", lambda: (
    (answer := call(net.port, "/put?namespace=other", payload))[0] == 200 and answer[1]
))
again = net.served(f"proofs/0x{answer.hex()}")
proof = net.served(f"proofs/{keccak}")
check((proof["proof"], proof["other_slots"]) == (first["proof"], [again["slot"]]), "their proof is still the first")
check(net.served(f"proofs/{keccak}?slot={again['slot']}")["proof"] == again["proof"], "and the second can be had")

# The gateway hears of term 2 only after a put in it, as when terms are repeated after a restart.
late = slot_of(net.put())
stored(f"puts/0/{late}")
net.client.name_term(late, int(net.client.terms[0]["expiry_unix_s"]), net.validators)
check(net.served("terms/2")["previous"] == "0", "the term before a void one is named")
check(late in listed(2) and late not in listed(0), "a put is listed under its own term alone")

names = ["terms/0", "handovers/0", f"roots/{slot}", f"listings/{slot}", f"puts/0/{slot}"]
sound = {path: path.read_bytes() for path in map(stored, names)}


def is_repaired() -> bool:
    return all(path.exists() and path.read_bytes() == content for path, content in sound.items())


for path, content in sound.items():
    path.write_bytes(bytes([content[0] ^ 1]) + content[1:])
check(net.status("terms/0") == 200 and net.served("terms/0")["handover"], "damage keeps no handover from a relay")
wait_for("every damaged object is repaired", is_repaired)
for path in sound:
    path.unlink()
wait_for("and so is every lost one, though nobody asks for it", is_repaired)

# Without term 0 and its shares, the gateway is as it would be once they have expired.
gateway.kill()
net.client.terms = net.client.terms[2:]
for path in map(stored, ["terms/0", f"roots/{slot}"]):
    path.write_bytes(b"damaged")
gateway.start()
check(net.served(f"proofs/{keccak}")["proof"] == first["proof"], "a proof outlasts its certificate")
net.served("terms/0")
wait_for("a term is repaired from its handover", lambda: (path := stored("terms/0")).read_bytes() == sound[path])

standby = fleet.add_gateway("standby", gateway.archive)
threading.Thread(target=net.client.keep_told, args=[standby.api, True], daemon=True).start()
fleet.wait_until_ready([standby])
listed(2)
fleet.chain.unreachable = {gateway.api}
fleet.wait_slots(2)
net.port = standby.port
slot = slot_of(net.put())
wait_for("a gateway that has lost its chain lists its standby's put", lambda: slot in listed(2))
passed()
