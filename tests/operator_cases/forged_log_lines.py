"""What another node says stays on its line, in the log and on the terminal. A pasted secret is not quoted."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import by_hand
from fleet import Member
from harness import check, folder, passed, run, wait_for


class Forger(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        refusal = {"code": 503, "message": "busy\nFORGED\n\x1b[2J\x9b2J"}
        self.wfile.write(b"HTTP/1.0 503 Busy\r\n\r\n" + json.dumps(refusal).encode())


def is_harmless(text: str) -> bool:
    return "FORGED" in text and not any(piece in text for piece in ("\nFORGED", "\x1b", "\x9b"))


node = ThreadingHTTPServer(("127.0.0.1", 0), Forger)
threading.Thread(target=node.serve_forever, daemon=True).start()
port = by_hand.configure_gateway("gateway", 6, [node.server_port], 'location = "archive"')
Member("gateway", port, "gateway").start()
log = folder / "gateway.log"
wait_for("the gateway logs the refusal", lambda: "FORGED" in log.read_text())
check(is_harmless(log.read_text()), "it makes no line and no terminal code there")
said = run("get", "--node", f"127.0.0.1:{node.server_port}", "0x" + "00" * 33).stderr.decode()
check(is_harmless(said), f"nor in what `get` says: {said!r}")

config = folder / "gateway.toml"
config.write_text(config.read_text().replace("jwt.hex", by_hand.secret.hex()))
said = run("gateway", "--config", config).stderr.decode()
check("_file" in said and by_hand.secret.hex() not in said, f"a secret in place of its file is not quoted: {said!r}")
passed()
