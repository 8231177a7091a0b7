"""op-node skips a Keccak input of over 130,672 bytes. A gateway refuses one, and says why."""

import os

import by_hand
from fleet import Fleet, each
from harness import call, check, keccak256, need, passed

need(modules=["Crypto"])
LIMIT = 130_672
by_hand.GRID = 64
gateway = Fleet().gateways[0]


def put(size, by_keccak=True, is_chunked=False):
    body = os.urandom(size)
    path = f"/put/0x00{keccak256(body).hex()}" if by_keccak else "/put"
    return call(gateway.port, path, iter([body]) if is_chunked else body)


for status, why in put(LIMIT + 1), put(LIMIT + 1, is_chunked=True):
    check(status == 413 and b"op-node" in why, f"one byte too many gets {status}: {why[:200]}")
answers = each(lambda arguments: put(*arguments)[0], [(LIMIT, True), (LIMIT + 1, False)])
check(answers == [200, 200], f"the limit itself is taken, and more under a generic commitment: {answers}")
passed()
