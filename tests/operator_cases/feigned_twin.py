"""A peer without a node's key names the node's own ID in its handshake, and claims to be an earlier run of it."""

import contextlib
import socket
import time

from harness import about, check, need, passed

need(modules=["Crypto", "cryptography"])

from cryptography.exceptions import InvalidTag  # noqa: E402
from cryptography.hazmat.primitives.ciphers.aead import AESGCM  # noqa: E402

import by_hand  # noqa: E402
import stranger  # noqa: E402
from fleet import Fleet  # noqa: E402

TWIN = b"larkspur/twin/1"


class Namesake(stranger.Session):
    def get_challenged(self) -> None:
        # Its key and its record stay its own.
        self.own_id = self.their_id
        super().get_challenged()


fleet = Fleet(size=2, gateways=0, meet_first=True)
node = fleet.nodes[0]
peer = Namesake(about(node.port)["record"])
ip, port = peer.socket.getsockname()
peer.socket.send(peer.talk(TWIN, bytes(16) + b"\0" + socket.inet_aton(ip) + port.to_bytes(2, "little")))
# It has followed since 1970, knows every slot, and has made up the signature.
claim = bytes.fromhex(by_hand.CHAIN[2:]) + bytes(16) + b"\xff" * 8 + bytes(64)
claims, give_up = 0, time.monotonic() + 90
peer.socket.settimeout(0.2)
while claims < 2 and node.process.poll() is None and time.monotonic() < give_up:
    with contextlib.suppress(TimeoutError, InvalidTag, ConnectionRefusedError):
        datagram = peer.socket.recv(2000)
        header = stranger.mask(peer.own_id, datagram[:16], datagram[16:71])
        message = AESGCM(peer.their_key).decrypt(header[9:21], datagram[71:], datagram[:16] + header)
        if message[0] == stranger.TALKREQ and TWIN in message:
            at = 2 if message[1] < 0xF8 else 3
            peer.send(stranger.TALKRESP, message[at + 1 : at + 1 + message[at] - 0x80], claim)
            claims += 1
check(claims == 2 and node.process.poll() is None, f"the node has asked for {claims} claims, and goes on")
passed()
