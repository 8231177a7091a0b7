"""A colluding majority votes for a blob that was never published. No checker may take that for a proof."""
# known bug open-14: FAILED: with --votes-only, a majority cannot prove bytes that were never published

import os

from harness import check, need, passed

need(modules=["blake3", "cryptography", "Crypto"])
from scripted import Grid, Key, Validators, bundle

SIZE, COLLUDERS = 20, 12
validators = Validators(SIZE, SIZE)
true = Grid(Key(), 16, 41, os.urandom(32), bundle(b"what was published")[0])
validators.votes(true)
false = Grid(Key(), 16, 41, true.randomness, bundle(b"never published")[0])


def status(voters: int) -> int:
    proof = false.proof(validators.votes(false, list(range(voters))), 48, 15)
    return int(validators.check("rust", proof).returncode)


check(status(SIZE - COLLUDERS) == 1, "control: a minority's votes prove nothing")
check(status(COLLUDERS) == 1, "with --votes-only, a majority cannot prove bytes that were never published")
passed()
