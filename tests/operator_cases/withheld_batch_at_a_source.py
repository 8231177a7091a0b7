"""A follower's ledger begins late. Its only source denies everything but a batch that was never published."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import by_hand
from fleet import Fleet, Member
from harness import call, check, keccak256, need, passed, run
from rollup import NEVER_PUT

need(modules=["Crypto"])
WITHHELD = b"a batch that no blob has"
GET_WITHHELD = f"/get/0x00{keccak256(WITHHELD).hex()}"


class Source(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200 if self.path == GET_WITHHELD else 404)
        self.send_header("Content-Length", str(len(WITHHELD)))
        self.end_headers()
        self.wfile.write(WITHHELD)


source = ThreadingHTTPServer(("127.0.0.1", 0), Source)
threading.Thread(target=source.serve_forever, daemon=True).start()
fleet = Fleet(size=4, meet_first=True)
archive = f'location = "follower.archive"\nsources = ["http://127.0.0.1:{source.server_port}"]'
nodes = [node.port for node in fleet.nodes[:2]]
follower = Member("follower", by_hand.configure_gateway("follower", 4, nodes, archive), "gateway")
check(run("begin-ledger", "--config", "follower.toml", "--first-slot", 1).returncode == 0, "its ledger begins late")
follower.start()
fleet.chain.add(follower.api)
fleet.wait_until_ready([follower])
fleet.wait_slots(2)

status, body = call(follower.port, NEVER_PUT)
check(status == 503 and b"archive.sources" in body, f"the source's 404 is not passed on: {status}")
check(call(fleet.gateways[0].port, GET_WITHHELD)[0] == 404, "a gateway with the whole ledger denies the batch")
check(call(follower.port, GET_WITHHELD)[0] != 200, "the follower does not serve it")
passed()
