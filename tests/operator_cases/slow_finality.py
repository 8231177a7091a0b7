"""The chain decides nothing after slot 0. Its client says so, and what was never put gets its 404."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from chain_client import SLOT_S
from harness import call, check, need, passed

need(modules=["blake3", "cryptography", "Crypto"])
from scripted import Network, bundle

network, payload = Network(16), os.urandom(5000)
blob, [offset] = bundle(payload)
grid, gateway = network.grid(0, blob), network.gateway
network.run_chain([(grid, network.votes(grid))], last_decided=0)
network.wait_until_decided(0)
check(call(gateway.port, f"/get/{grid.commitment(offset, payload)}") == (200, payload), "slot 0 is in the ledger")
time.sleep(SLOT_S - 4)


def say(ahead_s=0):
    word = {"time_unix_us": str(int((time.time() + ahead_s) * 1e6)), "last_decided": "0"}
    return gateway.ask("/chain/v1/finality", word)[0]


check(call(gateway.port, "/get/0x00" + "11" * 32)[0] == 503, "decisions that have only stopped are no ground for a 404")
check(say(120) == 400, "a word on finality that is minutes ahead is refused")
get = ThreadPoolExecutor().submit(call, gateway.port, "/get/0x00" + "11" * 32)
while not get.done() and say() == 200:
    time.sleep(1)
check(get.result()[0] == 404, f"THE POINT: while the client says how far the chain is, a get has {get.result()}")
passed()
