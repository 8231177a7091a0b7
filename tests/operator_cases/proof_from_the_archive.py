"""A put lies far from its blob's table. Its proof comes from the archive alone.

An archive that an earlier version wrote has no table. It serves the put, with the proof that it always had.
"""

import functools
import json
import os
import shutil

import by_hand
from fleet import Fleet, each
from harness import call, check, folder, passed, run, wait_for
from rollup import objects

SEGMENT_BYTES, by_hand.GRID = 512 << 10, 128
by_hand.configure = functools.partial(by_hand.configure, up_mbit=50)
fleet = Fleet(size=4, gateways=0)
gateways = [fleet.add_gateway(name) for name in ("one", "other")]
fleet.wait_until_ready(gateways)


def put_at_both():
    """Gives the gateway, the commitment and the payload of a put that came after the other's in one blob."""
    payloads = [os.urandom(SEGMENT_BYTES) for _ in gateways]
    answers = each(lambda pair: call(pair[0].port, "/put", pair[1]), list(zip(gateways, payloads, strict=True)))
    puts = [(it, body, payload) for it, (status, body), payload in zip(gateways, answers, payloads) if status == 200]
    return next((put for put in puts if int.from_bytes(put[1][43:47]) > SEGMENT_BYTES), None)


putter, commitment, payload = wait_for("two puts share a blob", put_at_both)
slot = int.from_bytes(commitment[3:11])
decision = fleet.chain.decisions[str(slot)]
(folder / "set.json").write_text(json.dumps(fleet.chain.sets[0]))
fleet.wait_slots(2)
putter.kill()
later = max(fleet.chain.decisions, key=int)
in_later_slot = "0x" + (commitment[:3] + int(later).to_bytes(8) + commitment[11:]).hex()


def verify(name, *lost):
    """Starts a gateway on a copy of the archive, which cannot ask the custodians. Gives how the put's proof fares."""
    shutil.copytree(putter.archive, folder / f"{name}.archive")
    gateway = fleet.add_gateway(name)
    for path in [path for pattern in lost for path in objects(gateway, pattern)]:
        path.unlink()
    check(call(gateway.port, f"/get/0x{commitment.hex()}") == (200, payload), f"{name}: the payload is served")
    route = f"/proof/0x{commitment.hex()}"
    check(call(gateway.port, route)[0] == (503 if lost else 200), "no lesser proof while a decision may yet come")
    # With no set for the put's slot, it stands as it does once the hour is over.
    gateway.api.join(lambda: ([{**fleet.chain.sets[0], "first_slot": later}], []))
    gateway.api.call("/chain/v1/decisions", fleet.chain.decisions[later])
    wait_for("it has entered a later slot", lambda: call(gateway.port, f"/get/{in_later_slot}")[0] == 404)
    status, proof = call(gateway.port, route)
    (folder / "proof.json").write_bytes(proof)
    trusted = ["--validators", "set.json", "--chain", by_hand.CHAIN, "--committee", fleet.chain.network["committee"]]
    facts = ["--randomness", decision["slot"]["randomness"], "--header", decision["accepted"]["header"]]
    verified = run("verify", "proof.json", *trusted, *facts, "--commitment", f"0x{commitment.hex()}")
    return status, verified.returncode, verified.stderr.decode()


fleet.chain.add = lambda _: None
check(verify("whole")[:2] == (200, 0), "its proof holds")
check(verify("damaged", f"blobs/{slot}/0")[0] == 503, "an archive that has lost the table gives no lesser proof")
status, ended, said = verify("earlier", f"blobs/{slot}/0", f"kept/{slot}/table")
shows_place = "no_table" in said and "the bytes are at this offset" in said
check((status, ended) == (200, 1) and shows_place, f"one that never had it shows the place alone: {said}")
passed()
