"""The store takes and gives objects, and fails listings. A segment is lost. It is mended, and the health says 206.

With the argument `control` listings work.
"""

import http.client
import os
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import by_hand
from fleet import Fleet
from harness import call, check, need, passed, run, wait_for
from rollup import get_all, put_batches, slots_of
from s3 import Store

need("moto_server")
store, fails_listings = Store("bucket"), False


class Proxy(BaseHTTPRequestHandler):
    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if fails_listings and "list-type" in self.path:
            return self.send_error(503, "SlowDown")
        far = http.client.HTTPConnection("127.0.0.1", store.port)
        far.request(self.command, self.path, body, dict(self.headers))
        answer = far.getresponse()
        self.send_response_only(answer.status)
        for header in answer.getheaders():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(answer.read())

    do_GET = do_PUT = relay

    def log_message(self, *_):
        pass


proxy = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
threading.Thread(target=proxy.serve_forever, daemon=True).start()
os.environ["AWS_ENDPOINT"] = f"http://127.0.0.1:{proxy.server_port}"

fleet = Fleet(size=6, gateways=0, custody_s=48)
gateway = fleet.add_gateway("gateway", "s3://bucket/archive")
fleet.wait_until_ready([gateway])
fails_listings = "control" not in sys.argv
batches = put_batches(gateway, 4)
slot = slots_of(batches)[0]
check(store.request("DELETE", f"archive/{by_hand.CHAIN[2:]}/blobs/{slot}/0")[0] == 204, "their segment is lost")
check(get_all(gateway, batches) == {200: 8}, "gets meet the loss, and are served from the custodians")

read, healths = ["get", "--slot", slot, "--timeout", 3, "--node", f"127.0.0.1:{fleet.nodes[0].port}"], set()
wait_for("custody has ended", lambda: healths.add(gateway.health()) or run(*read).returncode == 1)
answers = get_all(gateway, batches)
alarms = {
    it: gateway.metric(f"gateway_{it}")
    for it in ("archive_failing", "damaged_slots", "unarchived_slots", "mended_total")
}
print("gets:", answers, "health meanwhile:", healths, "now:", gateway.health(), alarms)
print("a new put:", call(gateway.port, "/put", b"more")[0])
check(answers == {200: 8}, "THE POINT: the loss was mended")
check(not fails_listings or 206 in healths, "and the health showed the trouble")
fails_listings = False
wait_for("which ends when listings work again", lambda: gateway.health() == 200)
passed()
