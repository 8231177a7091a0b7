"""Colluders who lie, and builders who sign two headers."""

import asyncio
import json
import random
import shutil
import sys
from asyncio.subprocess import PIPE
from pathlib import Path

import faults
from consensus import SLOT_S
from faults import message, on_the_wire
from outsiders import LightClient
from plays import Attack
from stage import Stage, play
from terms import expect
from wire import CELLS, FORGED, KIND_AT, PAGE, PIECE, SEED, Tap, header_in
from world import LINK, Member, addresses, call


class Liars:
    """The program `liars`, which describes the lies."""

    async def start(self, stage):
        self.stage, self.world = stage, stage.world
        command = sys.executable, "-B", Path(__file__).with_name("liars"), self.world.folder
        numbers = (str(it.number) for it in stage.colluders)
        self.process = await asyncio.create_subprocess_exec(*command, *numbers, stdin=PIPE, stdout=PIPE)
        return self

    async def order(self, slot, targets, *lies):
        """The order takes over from the last one two seconds before the slot's start."""
        colluders, true = self.stage.colluders, f"meta mark != {FORGED}"
        to_readers = f"ip saddr {addresses(colluders)} udp sport {LINK} @th,72,8 3 {true}"
        rules = [message(kind, slot, colluders, targets) + f" {true}" for kind in (CELLS, PIECE, PAGE)]
        rules += [f"{to_readers} @th,80,8 {it} @th,{at},32 {on_the_wire(slot)}" for it, at in [(CELLS, 88), (PAGE, 96)]]
        if {"corrupt", "drip"} & set(lies):
            self.world.drop(*rules)
        await self.world.until(slot.start - 2)
        order = {"slot": slot.number, "targets": [it.number for it in targets], "lies": lies}
        self.process.stdin.write(json.dumps(order).encode() + b"\n")

    async def end(self):
        self.process.stdin.close()
        self.world.note("lies", counts=json.loads(await self.process.stdout.read()))


class Twins:
    """Two builders with one key. Only the first is offered payloads, so their blobs differ."""

    def __init__(self, stage):
        self.stage, world = stage, stage.world
        settings = {"link.up_mbit": 100, "discovery.peers_file": "peers.json"}
        self.first, self.second = (Member(world, it, "builder", 903, **settings) for it in ("cheat", "twin"))
        shutil.copy(world.folder / "cheat.key", world.folder / "twin.key")
        self.second.key = self.first.key
        self.second.stands_in_for = self.first
        stage.builders.append(self.first)
        world.tap(self.second)

    async def slot(self, label, **choices):
        return await self.stage.slot(label, builder=self.first, is_withheld=True, **choices)

    async def show_both(self, watched, late_s, **choices):
        """The second header's pages come `late_s` after the first's. Samples reach the `watched` only after both."""
        world, nodes, seen = self.stage.world, self.stage.nodes, set()
        slot, names = await self.slot("two headers", **choices), {it.ip: it.name for it in watched}
        world.drop(*(message(kind, slot, [self.second], nodes) for kind in (SEED, PIECE)))
        # Where a node's own columns are the blob, those are its samples.
        kinds = [CELLS] if len(nodes) >= 128 else [CELLS, SEED, PIECE]
        undo = world.drop(*(message(kind, slot, [self.first, *nodes], watched) for kind in kinds))

        def note(_, ip, page):
            if (shown := (names[ip], *header_in(page))) not in seen:
                seen.add(shown)
                world.note("shown", member=shown[0], slot=shown[1], root=shown[2].hex())

        async def watch():
            await world.until(slot.start - 1)
            tap = Tap(note, {KIND_AT: PAGE, KIND_AT + 2: slot.number}, destinations=watched)
            await world.until(slot.start + late_s + 0.8)
            await undo()
            await world.until(slot.start + 4)
            tap.close()

        world.spawn(watch())
        # A builder may go by the announcement and not by its clock, so it is stopped.
        self.stage.strike([self.second], faults.pause(world, [self.second], 0.5 + late_s), slot.start - 0.5)

    async def split(self, minority, heals_s, restarts, **choices):
        """Each twin has a side of the network. Once the chain has chosen, nobody may serve the other's header."""
        stage, world = self.stage, self.stage.world
        slot = await self.slot("two sides", **choices)
        stage.strike(minority, faults.partition(world, [*minority, self.second], heals_s + 1), slot.start - 1)

        async def audit():
            await world.until(slot.start + SLOT_S + slot.delay_s)
            if restarts:
                await faults.restart(world, minority[:3])
            for _ in range(3 if slot.header() else 0):
                await asyncio.gather(*(stage.load.audit(it, slot, "rival") for it in minority))
                await asyncio.sleep(SLOT_S)

        world.spawn(audit())


@play
async def twins(folder, slots):
    """A builder signs two headers, and shows them to the same nodes or to two sides."""
    stage = Stage(folder, 20, 16, 10)
    cheat = Twins(stage)
    yield stage
    await stage.begin("twins", 16)
    await stage.calm(2)
    for _ in range((slots or 16) // 4):
        await cheat.show_both(stage.nodes[6:12], random.choice([0, 0.3, 0.8]))
        await stage.slot("calm")
        minority, delay_s = random.sample(stage.nodes[5:], 7), random.choice([0, 0, 10])
        await cheat.split(minority, random.choice([4, 16]), random.random() < 0.5, delay_s=delay_s)
        await stage.calm(2)
    await stage.finish(500)


async def check_addresses(stage, members):
    """Each still names its own address, and has no wrong one for an honest peer."""
    true = {str(it.number): it.about()["link"] for it in stage.honest}
    for member in members:
        own, peers = [json.loads((await call(member.ip, f"/v1/{it}"))[1]) for it in ("node", "peers")]
        wrong = [it for it in [own["contact"], *peers] if true.get(it["validator"], it["address"]) != it["address"]]
        expect(stage.world, "S5", "addresses after false hellos", wrong, [])


@play
async def lies(folder, _):
    """60% lie, under an honest builder and then under one that withholds."""
    stage = Attack(folder)
    cheat, world, colluders = Twins(stage), stage.world, stage.colluders
    light = LightClient(stage)
    yield stage
    await stage.begin("lies", 40)
    liars, watched = await Liars().start(stage), stage.plain[:16]
    await stage.calm(2)
    # One program cannot lie to everybody in time, so those that it has no time for get silence.
    for targets, *told in [
        (stage.honest, "corrupt"),
        (stage.honest, "drip"),
        (watched, "garble", "beg"),
        (watched[:1], "corrupt", "repeat", "flatter"),
    ]:
        slot = await stage.slot(" and ".join(told), malicious=colluders, seated=watched[:3], builder=stage.builders[2])
        world.spawn(liars.order(slot, targets, *told))
        world.spawn(light.read(slot))
    for told in ["flatter"], ["repeat", "replay"], ["garble", "flatter", "repeat", "replay"]:
        slot, targets = await stage.slot("between", builder=stage.builders[2]), watched[: 1 if told[1:] else 16]
        world.spawn(liars.order(slot, targets, "record"))
        slot = await stage.withhold("withheld, and " + " and ".join(told), watched)
        world.spawn(liars.order(slot, targets, *told))
        world.spawn(light.read(slot))
    # Only a node that starts says many hellos.
    slot = await stage.slot("misdirect", malicious=colluders)
    world.spawn(liars.order(slot, watched[:4], "misdirect"))
    stage.strike(watched[:4], faults.restart(world, watched[:4]), slot.start - 1.5)
    await stage.calm(1)
    await check_addresses(stage, stage.honest)
    for late_s in 0, 0.7:
        await cheat.show_both(stage.plain[16:56], late_s, seated=stage.plain[16:19])
        await stage.spare_slot()
    await stage.finish(600)
    await liars.end()
