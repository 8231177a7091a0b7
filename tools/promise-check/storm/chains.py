"""The plays for what a chain or an operator can choose: stakes, other timing, a standby builder, and sources."""

import asyncio
import random
import shutil
from pathlib import Path

import faults
from consensus import SLOT_S, Client
from queues import kill
from stage import Script, Stage, play
from terms import expect
from world import HTTP, Member


@play
async def stakes(folder: Path, slots: int | None) -> Script:
    """Stakes differ a hundredfold, and change halfway. Faults come at random."""
    stage = Stage(folder, 20, 16, 10)

    def deal() -> None:
        for node in stage.nodes:
            node.stake = round(faults.span(10**9, 10**11))

    deal()
    yield stage
    await stage.begin("stakes", 16)
    await stage.calm(2)
    deal()
    stage.chain.name_set(stage.chain.next.number + 2 + (slots or 20) // 2, stage.nodes)
    # The last slot's seats are not those that other randomness draws.
    slot = stage.chain.slots[-1].json
    start_us = int(slot["start_unix_us"]) + 3 * SLOT_S * 10**6
    slot = slot | {"slot": str(int(slot["slot"]) + 3), "start_unix_us": str(start_us), "randomness": "0x" + "ab" * 32}
    status, _ = await stage.nodes[5].client.call("/chain/v1/slots", slot)
    expect(stage.world, "C7", "other seats than the draw gives", status, 400)
    await stage.weather(slots or 20, 1, 2, 0.6, 0.2)
    await stage.finish(300)


class Quick(Stage):
    NETWORK = {"slot_ms": 6000, "deadline_ms": 3000}


@play
async def timing(folder: Path, slots: int | None) -> Script:
    """Slots of 6 s with a deadline at 3 s. Some have no blob, so that members wait, and faults come at random."""
    stage = Quick(folder, 20, 16, 10)
    yield stage
    await stage.begin("timing", 16)
    await stage.calm(4)
    absent = stage.builders[2]
    slot = await stage.slot("no blob", builder=absent)
    await stage.strike([absent], faults.pause(stage.world, [absent], 6), slot.start - 1)
    await stage.weather(slots or 40, 1, 2, 0.3, 0.1)
    await stage.finish(300)


@play
async def standby(folder: Path, slots: int | None) -> Script:
    """Two builders have one key. The chain names the other after each empty slot, and either may fail in any way."""
    stage = Stage(folder, 20, 16, 10)
    world, (named, other, _) = stage.world, stage.builders
    other.number, other.key, other.settings = named.number, named.key, named.settings
    shutil.copy(world.folder / f"{named.name}.key", world.folder / f"{other.name}.key")
    yield stage
    await stage.begin("standby", 16)
    await stage.calm(2)
    for turn in range(slots or 20):
        slot = await stage.slot("a builder with a standby", builder=named)
        # The slot before has its decision just before this one is announced.
        await world.until(slot.start - stage.chain.notice_s - 0.3)
        if not stage.chain.slots[-1].header():
            slot.builder, named, other = other, other, named
        if turn % 2 == 0 and not named.is_busy and not other.is_busy:
            fault = random.choice([kill, faults.any_fault])
            stage.strike([named], fault(world, [named]), slot.start + random.uniform(-2, 0.1))
    await stage.finish(200)


@play
async def sources(folder: Path, _: int | None) -> Script:
    """Custody lasts two minutes. A gateway starts empty after that, while it and its sources are killed."""
    stage = Stage(folder, 20, 16, 10, custody_s=10 * SLOT_S)
    world, origins = stage.world, [it for it in stage.gateways if it.archive in ("first", "all")]
    urls = [f"http://reader:{world.keys['reader']}@{it.ip}:{HTTP}" for it in origins]
    late = Member(world, "late", "gateway", None, "late", **{"archive.sources": urls})
    late.is_standby, late.is_loaded = True, False
    yield stage
    await stage.begin("sources", 16, 2)
    load, chain = stage.load, stage.chain
    with world.fault("gone", [late]):
        await stage.calm(2)
        await stage.slot("rejected", is_rejected=True)
        await stage.weather(4, 0, 1, 0, 0.3, kill)
        await stage.calm(5)
        # Its client names no earlier set, so that it must ask for the decisions before this one as history.
        chain.name_set(first := chain.next.number + 2, stage.nodes)
        await stage.calm(4)
        late.start()
        Client(chain, late, first + 1)
    old = [it for _, it in load.confirmed]
    for _ in range(4):
        for member in late, random.choice(origins):
            stage.strike([member], kill(world, [member]), world.now() + faults.span(0.5, SLOT_S))
        for commitment in random.sample(old, 20):
            world.spawn(load.get(late, commitment, "history"))
        await stage.calm(0)
    await stage.calm(4)
    for commitment in old:
        expect(world, "G19", "a payload from before its start", await load.get(late, commitment, "history"), 200)
    never = "00" + random.randbytes(32).hex()
    expect(world, "G19", "what was never put", await load.get(late, never, "never put"), 404)
    away = stage.strike(origins, faults.restart(world, origins, 2 * SLOT_S))
    await stage.strike([late], faults.restart(world, [late]))
    await asyncio.sleep(5)
    for commitment in old:
        expect(world, "G19", "the same, with the sources down", await load.get(late, commitment, "history"), 200)
    await away
    # The others have lost what is not their own, and would take long over each refusal.
    load.gateways = [origins[-1], late]
    await stage.finish(100)
