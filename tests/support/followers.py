"""Gateways that begin late, and fetch what came before from their sources."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import by_hand
import chain_client
from fleet import Fleet, Member
from harness import check, run


class LateJoin(chain_client.Node):
    """A member that is joined with no set or slot before `first_slot`, as if those were over an hour old.

    Unless its client `gives_history`, that ignores which old decisions it wants.
    """

    def __init__(self, port: int, first_slot: int, gives_history: bool) -> None:
        super().__init__(f"http://127.0.0.1:{port}", by_hand.secret)
        self.first_slot, self.gives_history = first_slot, gives_history

    def call(self, path: str, body: Any = None) -> Any:
        if path == "/chain/v1/validators" and int(body["first_slot"]) < self.first_slot:
            return None
        if path == "/chain/v1/join":
            sets = [one for one in body["validator_sets"] if int(one["first_slot"]) >= self.first_slot]
            slots = [one for one in body["slots"] if int(one["slot"]) >= self.first_slot]
            body = {**body, "validator_sets": sets, "slots": slots}
        answer = super().call(path, body)
        return {"missing": answer["missing"]} if path == "/chain/v1/decisions" and not self.gives_history else answer


def end_the_hour(fleet: Fleet) -> int:
    """Names a new validator set, and gives its first slot once that is decided."""
    first_slot: int = fleet.chain.next_number + 1
    fleet.chain.change_validators(first_slot, [node.api for node in fleet.nodes])
    while str(first_slot) not in fleet.chain.decisions:
        fleet.wait_slots()
    return first_slot


def start_follower(fleet: Fleet, name: str, first_slot: int, ports: list[int], gives_history: bool = True) -> Member:
    """Starts a gateway whose ledger begins at `first_slot`, with the gateways at `ports` as its sources."""
    archive = f'location = "{name}.archive"\nsources = {json.dumps([f"http://127.0.0.1:{port}" for port in ports])}'
    nodes = [node.port for node in fleet.nodes[:2]]
    follower = Member(name, by_hand.configure_gateway(name, len(fleet.nodes), nodes, archive), "gateway")
    began = run("begin-ledger", "--config", f"{name}.toml", "--first-slot", first_slot)
    check(began.returncode == 0, f"the ledger of {name} begins late")
    follower.api = LateJoin(follower.port, first_slot, gives_history)
    follower.start()
    fleet.chain.add(follower.api)
    return follower


class _Server(ThreadingHTTPServer):
    request_queue_size = 128

    def handle_error(self, *_: object) -> None:
        """A follower hangs up on a source that stalls."""


class FakeSource(BaseHTTPRequestHandler):
    """A source whose answers a test makes up."""

    @classmethod
    def serve(cls) -> int:
        """Starts it, and gives its port."""
        server = _Server(("127.0.0.1", 0), cls)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return server.server_port

    def answer(self, status: int, body: bytes) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: object) -> None:
        pass
