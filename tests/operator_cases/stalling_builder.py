"""One slot's builder takes uploads and never answers. The next slot's builder still gets every payload."""

import socketserver
import ssl
import subprocess
import sys
import threading

from fleet import Fleet
from harness import check, folder, free_port, need, passed, wait_for
from rollup import put_batches, slots_of

need("openssl")
PKCS8_PREFIX = "302e020100300506032b657004220420"


def openssl(*arguments):
    return subprocess.check_output(["openssl", *arguments], cwd=folder, stderr=subprocess.DEVNULL)


fleet, is_primary = Fleet(), "primary" in sys.argv
chain, honest = fleet.chain, fleet.chain.builder
seed = (folder / "builder.key").read_text().strip().removeprefix("0x") if is_primary else "11" * 32
(folder / "key.der").write_bytes(bytes.fromhex(PKCS8_PREFIX + seed))
openssl("pkey", "-inform", "DER", "-in", "key.der", "-out", "key.pem")
openssl("req", "-x509", "-key", "key.pem", "-subj", "/CN=x", "-out", "cert.pem")
key = openssl("pkey", "-in", "key.pem", "-pubout", "-outform", "DER")[-32:]
tls, uploads = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
tls.load_cert_chain(folder / "cert.pem", folder / "key.pem")


class Stall(socketserver.BaseRequestHandler):
    """Says that it lacks each payload, and then sits on its upload."""

    def handle(self):
        connection = tls.wrap_socket(self.request, server_side=True)
        while (request := connection.recv(65536)) and b"content-length: 100" not in request.lower():
            connection.sendall(b"HTTP/1.1 404 Not Found\r\ncontent-length: 0\r\n\r\n")
        uploads.append(request)
        threading.Event().wait()


socketserver.ThreadingTCPServer.daemon_threads, socketserver.TCPServer.request_queue_size = True, 128
server = socketserver.ThreadingTCPServer(("127.0.0.1", port := free_port()), Stall)
threading.Thread(target=server.serve_forever, daemon=True).start()

fleet.sleep_until_next_start()
stalled = chain.next_number
number = honest["validator"] if is_primary else "900"
chain.builder = {"validator": number, "key": "0x" + key.hex(), "address": f"127.0.0.1:{port}"}
wait_for("the stalling builder's slot is announced", lambda: len(chain.slots) > stalled)
chain.builder = honest

slots = slots_of(put_batches(fleet.gateways[0], 70, size=100))
check(sum(map(bool, uploads)) >= 64, "it has held up as many uploads as a gateway runs at once")
check(slots == [stalled + 1], f"and all the payloads are in the very next slot: {slots} after {stalled}")
passed()
