"""What a rollup does with a gateway: it puts batches, and asks for them under both commitments."""

import os
from collections import Counter

from fleet import each
from harness import call, check

NEVER_PUT = "/get/0x00" + "ab" * 32


def put_batches(gateway, count, size=500):
    """Has `count` batches confirmed at once. Gives each one under both of its commitments."""
    batches = [os.urandom(size) for _ in range(count)]
    answers = each(lambda batch: call(gateway.port, "/put", batch), batches)
    check({status for status, _ in answers} == {200}, f"{count} puts are confirmed")
    generic = {f"0x{name.hex()}": batch for (_, name), batch in zip(answers, batches, strict=True)}
    return generic | {f"0x00{name[-64:]}": batch for name, batch in generic.items()}


def get_all(gateway, batches):
    """How many of `batches` get each answer."""

    def get(commitment):
        status, body = call(gateway.port, f"/get/{commitment}")
        return status if status != 200 or body == batches[commitment] else "wrong bytes"

    return dict(Counter(each(get, list(batches))))


def check_served(gateway, batches, when):
    answers = get_all(gateway, batches)
    check(answers == {200: len(batches)}, f"every batch is served {when}: {answers}")


def slots_of(batches):
    return sorted({int(name[8:24], 16) for name in batches if name.startswith("0x01")})


def objects(gateway, pattern="**/*"):
    """The files of a gateway's archive whose names, below the chain's folder, match `pattern`."""
    return [path for path in gateway.archive.glob(f"*/{pattern}") if path.is_file() and "#" not in path.name]
