"""The play of settlement. It works out each root from spec/settlement.md, and leaves signatures to tests/settlement."""

import asyncio
import json
import struct
import time
from pathlib import Path
from typing import Any

from Crypto.Hash import keccak

from chain_client import Node
from load import run
from queues import kill
from rollups import payloads_of
from settlement_client import Settlement
from stage import Script, Stage, play
from terms import expect
from world import HTTP, Member, call

PARENT, LISTING, CHUNK = b"\0", b"\2", b"\3"
CHUNK_BYTES, TERM_BYTES = 128, 202


def hashed(data: bytes) -> bytes:
    return keccak.new(digest_bits=256, data=data).digest()


def root_of(kind: bytes, contents: list[bytes]) -> bytes:
    level = [hashed(kind + it) for it in contents] or [bytes(32)]
    while level[1:]:
        level = [hashed(PARENT + left + right) for left, right in zip(level[::2], [*level[1::2], bytes(32)])]
    return level[0]


def subject_of(slot: int, header: str, blob: bytes) -> bytes:
    """What signers sign of a blob whose listings are all true."""
    name, leaves = struct.pack(">Q", slot) + bytes.fromhex(header[2:]), dict[str, bytes]()
    for digest, offset, length, _ in payloads_of(blob):
        payload = blob[offset : offset + length]
        if chunks := [payload[at : at + CHUNK_BYTES] for at in range(0, length, CHUNK_BYTES)]:
            place = struct.pack(">II", offset, length)
            leaves.setdefault(digest, name + place + bytes.fromhex(digest) + root_of(CHUNK, chunks))
    return b"\0" + name + root_of(LISTING, [leaves[it] for it in sorted(leaves)])


async def served(gateway: Member, path: str) -> tuple[int, dict[str, Any]]:
    status, body, _ = await call(gateway.ip, f"/v1/settlement/{path}", None, gateway.world.keys["reader"])
    return status, json.loads(body) if status == 200 else {}


def certifies(certificate: str | None, subject: bytes) -> bool:
    return bytes.fromhex((certificate or "")[2:]).startswith(subject, TERM_BYTES)


@play
async def signers(folder: Path, slots: int | None) -> Script:
    """Signers, gateways and builders are killed over three terms. Then every root and handover must be certified."""
    stage = Stage(folder, 20, 16, 10)
    yield stage
    await stage.begin("signers", 16)
    world, chain, validators = stage.world, stage.chain, []
    for node in stage.nodes:
        registered = await run("settlement", "register", "--config", world.folder / f"{node.name}.toml")
        signer = json.loads(registered.stdout)
        validators.append({"validator": str(node.number), "key": node.key, "stake": "1", "signer": signer})
    apis = {it: Node(f"http://{it.ip}:{HTTP}", bytes.fromhex(world.keys["jwt"])) for it in stage.nodes + stage.gateways}
    settlement = Settlement(list(apis.values()), [apis[it] for it in stage.gateways])
    for term in range(3):
        first_slot = chain.next.number + 1 if term else 0
        await asyncio.to_thread(settlement.name_term, first_slot, int(time.time()) + 86400, validators)
        await stage.weather((slots or 18) // 3, 1, 6, 1, 0.2, kill)
    await stage.calm(1)
    owed = [it for it in chain.slots if it.decision]
    # A gateway calls a certificate overdue after five slots.
    await stage.calm(5)
    for slot in owed:
        blob = (await run("get", "--slot", slot.number, "--node", f"http://{stage.nodes[0].ip}:{HTTP}")).stdout
        for gateway in stage.gateways:
            status, said = await served(gateway, f"slots/{slot.number}")
            expect(world, "E2", f"slot {slot.number} at {gateway.name}", status, 200 if slot.header() else 404)
            if said:
                is_true = certifies(said["certificate"], subject_of(slot.number, slot.header() or "", blob))
                expect(world, "E1", f"the root of slot {slot.number}", is_true, True)
    for term in range(2):
        for gateway in stage.gateways:
            (_, old), (_, new) = [await served(gateway, f"terms/{it}") for it in (term, term + 1)]
            is_signed = bool(new) and certifies(old.get("handover"), b"\1" + bytes.fromhex(new["encoding"][2:]))
            expect(world, "E2", f"the handover of term {term} at {gateway.name}", is_signed, True)
    await stage.finish(200)
