"""A batcher with several frames in flight is refused by default, and posts in order through a gateway that sees L1.

L1 is anvil. op-node is imitated: it derives from anvil's inbox, by Holocene's rules for frames and batches.
"""

import json
import os
import struct
import threading
import time
import zlib
from concurrent.futures import Future, ThreadPoolExecutor, wait
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from evm import Evm
from fleet import Fleet, Member
from harness import call, check, folder, free_port, keccak256, need, passed, wait_for

need("anvil", modules=["Crypto"])
INBOX, GENESIS_S, BLOCK_S = "0x" + "ff" * 20, 1_700_000_000, 2
evm, pool = Evm(), ThreadPoolExecutor(16)
batcher, stranger = evm.rpc("eth_accounts")[:2]
# Every frame that the test has made, with its channel's block, by each name under which it can be posted.
known: dict[bytes, tuple[bytes, int]] = {}


def channel(block: int, count: int) -> list[bytes]:
    """The frames of a new channel, with a span batch of the rollup's one `block`."""
    data, name = zlib.compress(b"\xb9\x0b\xb8\x01" + bytes([block * BLOCK_S]) + os.urandom(2998)), os.urandom(16)
    parts = [data[len(data) * n // count : len(data) * (n + 1) // count] for n in range(count)]
    frames = [b"\0" + name + struct.pack(">HI", n, len(part)) + part for n, part in enumerate(parts)]
    frames = [frame + bytes([n == count - 1]) for n, frame in enumerate(frames)]
    known.update({frame: (frame, block) for frame in frames})
    return frames


def derive() -> tuple[int, int]:
    """The safe block, and how many frames have been dropped."""
    safe, dropped, expected = 0, 0, None
    for height in range(int(evm.rpc("eth_blockNumber"), 16) + 1):
        for sent in (evm.rpc("eth_getBlockByNumber", hex(height), True) or {}).get("transactions", []):
            if (sent["from"], sent["to"]) == (batcher.lower(), INBOX):
                frame, block = known[bytes.fromhex(sent["input"][2:])]
                name, number = frame[1:17], int.from_bytes(frame[17:19])
                if block > safe + 1 or (number and (name, number) != expected):
                    dropped += 1
                else:
                    safe, expected = block if frame[-1] else safe, (name, number + 1)
    return safe, dropped


class OpNode(BaseHTTPRequestHandler):
    is_down = False

    def do_POST(self) -> None:
        method = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["method"]
        result = {
            "optimism_rollupConfig": {
                "genesis": {"l2_time": GENESIS_S},
                "block_time": BLOCK_S,
                "batch_inbox_address": INBOX,
            },
            "optimism_syncStatus": {"local_safe_l2": {"timestamp": GENESIS_S + BLOCK_S * derive()[0]}},
        }[method]
        self.send_response(502 if self.is_down else 200)
        self.end_headers()
        self.wfile.write(b"" if self.is_down else json.dumps({"result": result}).encode())

    def log_message(self, format: str, *arguments: object) -> None:
        pass


def put(gateway: Member, frame: bytes, keccak: bool = False) -> Future[bytes]:
    """Puts `frame` until it is confirmed. The result is what the batcher posts."""

    def confirmed() -> bytes:
        status, body = call(gateway.port, f"/put/0x00{keccak256(frame).hex()}" if keccak else "/put", frame)
        if status != 200:
            return b""
        known[b"\1" + body] = known[frame]
        return b"\1" + body

    return pool.submit(wait_for, "a frame is confirmed", confirmed, 300)


def post(data: bytes, sender: str = batcher) -> None:
    sent = evm.rpc("eth_sendTransaction", {"from": sender, "to": INBOX, "data": "0x" + data.hex()})
    wait_for("it is in the inbox", lambda: evm.rpc("eth_getTransactionReceipt", sent))


def check_waits(puts: list[Future[bytes]], claim: str) -> None:
    check(not wait(puts, timeout=3).done, claim)


op_node = ThreadingHTTPServer(("127.0.0.1", free_port()), OpNode)
threading.Thread(target=op_node.serve_forever, daemon=True).start()
fleet = Fleet(size=4, gateways=2, meet_first=True)
plain, watcher = fleet.gateways
watcher.kill()
watcher.add_config(f"""[gateway.op_stack]
ethereum = "http://127.0.0.1:{evm.port}"
op_node = "http://127.0.0.1:{op_node.server_port}"
batcher = "{batcher}"
""")
watcher.start()
fleet.wait_until_ready([watcher])
fleet.put(b"the network takes puts")

first, second, third = channel(1, 4), channel(2, 1), channel(3, 2)
# They come in the worst order, and the first never comes to this gateway.
last = put(watcher, second[0])
time.sleep(0.2)
later = [put(watcher, frame, keccak=frame is first[1]) for frame in first[:0:-1]][::-1]

answers = list(pool.map(lambda frame: call(plain.port, "/put", frame), channel(1, 2)))
statuses = [status for status, _ in answers]
check(409 in statuses and 200 not in statuses, f"by default, no concurrent frame is confirmed: {statuses}")
check(any(b"max-concurrent-da-requests=1" in why for _, why in answers), "the refusal names the batcher's flag")
commitment = put(plain, first[0]).result()

path = f"/get/0x00{keccak256(first[3]).hex()}"
wait_for("the watcher has published them", lambda: call(watcher.port, path)[0] == 200)
check_waits([*later, last], "no frame passes while the first has been confirmed and not posted")
post(commitment, stranger)
check_waits([*later, last], "a stranger's transaction lets none pass")
post(commitment)
commitment = later[0].result()
check_waits([*later[1:], last], "another gateway's commitment lets only the next frame pass")
post(commitment)
later[1].result()
before = evm.rpc("evm_snapshot")
post(first[2])
later[2].result()
check_waits([last], "calldata lets the next frame pass, and the next channel waits")

evm.rpc("evm_revert", before)
evm.rpc("anvil_mine", 2)
repeat = put(watcher, first[3])
check_waits([repeat], "a frame waits again once a reorganisation has dropped the one before it")
OpNode.is_down = True
post(first[2])
check_waits([repeat], "it waits while op-node is down")
check("cannot follow `gateway.op_stack`" in (folder / f"{watcher.name}.log").read_text(), "the log says so")
watcher.kill()
OpNode.is_down = False
watcher.start()
post(repeat.result())
post(last.result())

# The batcher stops in the middle of a channel, with a commitment that it never posts, and begins anew.
opening, anew = put(watcher, third[0]), channel(3, 2)
opening.result()
for each in [put(watcher, frame) for frame in anew]:
    post(each.result())
check(derive() == (3, 0), f"op-node derives every block and drops no frame: {derive()}")
passed()
