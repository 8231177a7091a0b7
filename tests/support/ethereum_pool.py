"""Real EVMs that are given the same blocks or others, and a URL that hands each request to any of them."""

import contextlib
import json
import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from evm import Evm, Json
from harness import call
from nitro_client import INVALID

# A recipient, if it makes no contract, and its data.
Transaction = tuple[str | None, str]
# Gives the status and the body of the answer to a request.
Node = Callable[[bytes], tuple[int, bytes]]

GENESIS = int(time.time())


class Replica(Evm):
    """An EVM whose blocks follow from their transactions alone, so that two can be made to have the same chain."""

    def __init__(self, *options: str) -> None:
        super().__init__("--no-mining", "--timestamp", str(GENESIS), "--gas-limit", "200000000", *options)
        self.sender, self.nonce = self.rpc("eth_accounts")[0], 0
        self.blocks: list[list[Transaction]] = []

    def mine(self, *transactions: Transaction) -> list[Json]:
        """Adds a block, and returns its receipts. A transaction may revert."""
        for recipient, data in transactions:
            fields = {"from": self.sender, "to": recipient, "data": data, "nonce": hex(self.nonce)}
            self.rpc("eth_sendTransaction", fields | {"gas": hex(15_000_000), "gasPrice": hex(10**10)})
            self.nonce += 1
        self.blocks.append(list(transactions))
        self.rpc("evm_mine", GENESIS + len(self.blocks))
        receipts: list[Json] = self.rpc("eth_getBlockReceipts", "latest")
        assert len(receipts) == len(transactions)
        return receipts

    def follow(self, blocks: list[list[Transaction]]) -> None:
        """Mines those of `blocks` that are beyond its head."""
        for block in blocks[len(self.blocks) :]:
            self.mine(*block)

    def head(self) -> str:
        return str(self.rpc("eth_getBlockByNumber", "latest", False)["hash"])

    def __call__(self, request: bytes) -> tuple[int, bytes]:
        status, body = call(self.port, "/", request, {"content-type": "application/json"})
        return status, body


@contextlib.contextmanager
def replicas(*options: str) -> Iterator[tuple[Replica, Replica, Replica, Replica]]:
    """Four nodes with these `options`. The last keeps the state of only its latest blocks."""
    nodes = Replica(*options), Replica(*options), Replica(*options), Replica("--prune-history", "2", *options)
    yield nodes
    for node in nodes:
        node.process.kill()
        node.process.wait()


def _answering(status: int, **fields: object) -> Node:
    return lambda _: (status, json.dumps({"jsonrpc": "2.0", "id": 1, **fields}).encode())


# Each way for a node to fail. Its errors have the worst text that they could.
FAILING: list[Node] = [
    _answering(200, error={"code": -32000, "message": INVALID}),
    _answering(200, error={"code": 3, "message": "execution reverted", "data": f"0x{2:064x}"}),
    _answering(429, error={"code": -32005, "message": INVALID}),
    _answering(200, result=None),
    _answering(200, result="0x"),
    _answering(200, result=f"0x{0:064x}"),
    lambda _: (503, INVALID.encode()),
    lambda _: (200, b'{"jsonrpc": "2.0", "res'),
]


class Pool(ThreadingHTTPServer):
    """Gives each request to the node that `choose` then names."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), _Request)
        self.choose: Callable[[], Node] = lambda: FAILING[0]
        self.requests = 0
        threading.Thread(target=self.serve_forever, daemon=True).start()


class _Request(BaseHTTPRequestHandler):
    server: Pool

    def do_POST(self) -> None:
        self.server.requests += 1
        status, body = self.server.choose()(self.rfile.read(int(self.headers["content-length"])))
        self.wfile.write(f"HTTP/1.0 {status} X\r\n\r\n".encode() + body)
