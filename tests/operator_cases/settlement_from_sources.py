"""A gateway gets the certificates and listings that it lacks from a source, and takes no false one."""

import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from harness import call, check, keccak256, need, passed, wait_for

need("anvil", modules=["Crypto"])
from signing_fleet import SigningFleet, slot_of

net = SigningFleet()
# What the source says in place of its true answers, by path.
lies: dict[str, bytes] = {}


class Source(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        lie = lies.get(self.path)
        status, body = (200, lie) if lie else call(net.gateway.port, self.path)[:2]
        self.wfile.write(f"HTTP/1.0 {status} -\r\n\r\n".encode() + body)


def part(path: str) -> bytes:
    return wait_for(f"the source has {path}", lambda: (answer := call(net.gateway.port, path))[0] == 200 and answer[1])


def with_flipped_bit(content: bytes, at: int) -> bytes:
    return content[:at] + bytes([content[at] ^ 1]) + content[at + 1 :]


def stored(name: str) -> Path:
    return wait_for(f"{name} is archived", lambda: next(follower.archive.glob(f"*/settlement/{name}"), None))


source = ThreadingHTTPServer(("127.0.0.1", 0), Source)
threading.Thread(target=source.serve_forever, daemon=True).start()
follower = net.fleet.add_gateway("follower", more=f'sources = ["http://127.0.0.1:{source.server_port}"]')
# It is told of the terms, and of no share.
threading.Thread(target=net.client.keep_told, args=[follower.api, False], daemon=True).start()
net.begin_term()
net.fleet.wait_slots(1)
payload = os.urandom(2000)
slot = slot_of(commitment := net.put(payload))
proof = net.served(f"proofs/{commitment}")["proof"]
net.begin_term()

root, handover, listings = f"/v1/history/{slot}/root", "/v1/history/0/handover", f"/v1/history/{slot}/listings"
# That byte is in the subject of either certificate.
lies |= {path: with_flipped_bit(part(path), 260) for path in (root, handover)}
net.port = follower.port
net.served("terms/1")
check(net.status(f"slots/{slot}") == 425, "a false certificate of a root is not taken")
check(net.served("terms/0")["handover"] is None, "a false handover is not taken")
lies.clear()
net.fleet.wait_slots(2)
check(net.status(f"slots/{slot}") != 425, "the true certificate is fetched")
check(net.served(f"proofs/{commitment}")["proof"] == proof, "and gives the source's proof")
wait_for("the true handover is served", lambda: net.served("terms/0")["handover"])

# Without term 0 and the slot's decision, the follower is as it would be days later.
sound = {path: path.read_bytes() for path in map(stored, ["terms/0", f"listings/{slot}"])}
lost = [stored(f"roots/{slot}"), stored(f"listings/{slot}")]
follower.kill()
net.client.terms = net.client.terms[1:]
net.fleet.chain.forgetful = {follower.api}
for file in lost:
    file.write_bytes(b"damaged")
# That byte is in the root of the payload's chunks.
lies[listings] = with_flipped_bit(part(listings), 100)
follower.start()
net.served(f"slots/{slot}")
check(net.status(f"proofs/{commitment}") == 503, "false listings give no proof")
lies.clear()
wait_for("the true ones are archived unasked", lambda: all(file.read_bytes() == old for file, old in sound.items()))
for name in commitment, f"0x00{keccak256(payload).hex()}":
    check(net.served(f"proofs/{name}")["proof"] == proof, "and give the same proof")

follower.kill()
follower.archive.rename(follower.archive.with_suffix(".unmounted"))
follower.start()
wait_for("an empty archive's list of puts is called incomplete", lambda: net.served("terms/1")["incomplete"])
passed()
