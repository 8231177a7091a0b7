"""With a put in every slot for ten terms, every confirmed put settles on a real EVM, through faults of every part.

Blocks are missed and replaced, the Ethereum URL has a lagging node and a rate limit, and one term is void.
Signers, the gateway, both relays and Ethereum are killed.
"""

import json
import os
import random
import subprocess
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from harness import LARKSPURD, call, check, need, passed, start, wait_for

need("anvil", modules=["Crypto"])
from evm import Evm
from signing_fleet import SigningFleet, slot_of

BLOCK_S, VOID_TERM = 2, 5
net = SigningFleet()
# Blobs are accepted while a signer is down.
net.fleet.chain.quorum = 2
# It is held while the EVM's chain changes.
mining = threading.Lock()
# The commitments of the confirmed puts, and how often each fault of Ethereum's has come.
confirmed: list[str] = []
faults: Counter[str] = Counter()
has_ended = threading.Event()


def lagging_answer(method: str, parameters: list[Any]) -> dict[str, Any]:
    """That of a node which lacks the latest block."""
    faults["lagging answers"] += 1
    head = net.evm.rpc("eth_getBlockByNumber", "latest", False)
    if head["hash"] in str(parameters):
        return {"error": {"code": -32000, "message": "header not found"}}
    before = hex(int(head["number"], 16) - 1)
    answer = net.evm.ask(method, *[before if value in ("latest", "pending") else value for value in parameters])
    return {"result": None} if head["hash"] in str(answer) else answer


class Provider(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["content-length"])))
        method, parameters, draw = request["method"], request["params"], random.random()
        if draw < 0.05:
            faults["429s"] += 1
            self.wfile.write(b"HTTP/1.0 429 Too Many Requests\r\n\r\n")
            return
        with mining:
            answer = lagging_answer(method, parameters) if draw < 0.3 else net.evm.ask(method, *parameters)
        self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + json.dumps(answer).encode())


class Server(ThreadingHTTPServer):
    request_queue_size = 64

    def handle_error(self, request: Any, client_address: Any) -> None:
        """A relay that is killed hangs up."""


def make_blocks() -> None:
    while True:
        time.sleep(BLOCK_S)
        with mining:
            if random.random() > 1 / 6:
                net.evm.rpc("evm_mine")
            else:
                faults["missed blocks"] += 1


def put() -> None:
    status, body = call(net.port, "/put", os.urandom(1000))
    if status == 200:
        confirmed.append(f"0x{body.hex()}")


def keep_putting() -> None:
    puts = []
    while not has_ended.wait(2):
        puts.append(threading.Thread(target=put, daemon=True))
        puts[-1].start()
    for thread in puts:
        thread.join()


def start_relay(account: int) -> subprocess.Popen[bytes]:
    ends = net.ends(account)
    ends[ends.index("--ethereum") + 1] = f"http://127.0.0.1:{server.server_port}"
    return start(f"relay{account}", "settlement", "relay", "--contract", net.contract, *ends, program=LARKSPURD)


def restart_relay(account: int) -> None:
    check(relays[account].poll() is None, f"relay {account} is still running")
    relays[account].kill()
    relays[account] = start_relay(account)


def replace_blocks() -> None:
    with mining:
        net.evm.rpc("anvil_reorg", 2, [])


def restart_ethereum() -> None:
    """It keeps its blocks, and loses its pool."""
    with mining:
        state = net.evm.rpc("anvil_dumpState", True)
        net.evm.process.kill()
        net.evm = Evm("--no-mining")
        net.evm.rpc("anvil_loadState", state)


net.begin_term()
net.deploy("--term", 0)
net.evm.rpc("anvil_mine", 3)
net.evm.rpc("evm_setAutomine", False)
net.fleet.wait_slots(1)
server, putting = Server(("127.0.0.1", 0), Provider), threading.Thread(target=keep_putting, daemon=True)
for work in server.serve_forever, make_blocks:
    threading.Thread(target=work, daemon=True).start()
putting.start()
relays = [start_relay(0), start_relay(1)]

killed = {2: net.fleet.nodes[3], 4: net.gateway, 6: net.fleet.nodes[2], 9: net.gateway}
for term in range(1, 11):
    if term in killed:
        killed[term].kill()
        killed[term].start()
    net.begin_term(is_void=term == VOID_TERM)
    if term in (1, 8, 9):
        restart_relay(term % 2)
    if term == 7:
        restart_ethereum()
    elif 1 < term < 7:
        replace_blocks()
has_ended.set()
putting.join()

slots = sorted(set(map(slot_of, confirmed)))
check(len(slots) >= 5, f"puts were confirmed in the slots {slots}, through {dict(faults)}")
wait_for("the contract reaches the last term", lambda: net.newest_term() == 10, patience_s=300)
wait_for("and has the root of every confirmed put", lambda: all(map(net.has_root, slots)))
proofs = [net.served(f"proofs/{commitment}") for commitment in confirmed]
check(all(map(net.verifies, proofs)), f"and verifies the gateway's proof of each of those {len(proofs)} puts")
check(all(relay.poll() is None for relay in relays), "both relays are still running")
mining.acquire()
passed()
