"""A colluding majority votes for a blob that was never published. No checker may take that for a proof."""

import os

from harness import check, need, passed

need(modules=["blake3", "cryptography", "Crypto"])
from scripted import Grid, Key, Validators, bundle

SIZE, COLLUDERS = 20, 12
validators = Validators(SIZE, SIZE)
true = Grid(Key(), 16, 41, os.urandom(32), bundle(b"what was published")[0])
genuine = true.proof(validators.votes(true), 48, 18)
check(validators.check("rust", genuine).returncode == 0, "control: a genuine proof holds")
false = Grid(Key(), 16, 41, true.randomness, bundle(b"never published")[0])


def status(voters: int) -> int:
    proof = false.proof(validators.votes(false, list(range(voters))), 48, 15)
    return int(validators.check("rust", proof).returncode)


check(status(SIZE - COLLUDERS) == 1, "control: a minority's votes prove nothing")
check(status(COLLUDERS) == 1, "a majority cannot prove bytes that were never published")
passed()
