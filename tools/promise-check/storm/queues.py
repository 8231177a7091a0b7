"""The plays of durable puts and namespaces, with their batchers and followers. Nothing here judges."""

import asyncio
import json
import random
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from Crypto.Hash import keccak

import faults
from consensus import SLOT_S
from disks import SYNC_S, Host, cut_power
from record import sha256
from stage import Script, Stage, play
from world import Member, World, call, send

NAMESPACES = ["alpha", "beta", "gamma"]
# What a payload takes in a blob's table.
ENTRY_BYTES = 36
# A stream sends a comment every 15 s.
SILENT_S = 40
Put = dict[str, Any]


def answer_in(status: int, body: bytes) -> dict[str, Any]:
    return {"status": status, "answer": json.loads(body) if status > 0 and body else {}}


def query_of(put: Put) -> str:
    return f"?namespace={put['namespace']}" if put["namespace"] else ""


class Batchers:
    """Each puts one payload after another into one namespace at one gateway, and asks what became of them."""

    def __init__(self, stage: Stage, share: float) -> None:
        self.stage, self.world, self.is_on = stage, stage.world, True
        self.taken: list[Put] = []
        self.watches: list[asyncio.Task[None]] = []
        lanes = [
            (sender, gateway, namespace)
            for gateway in stage.gateways
            for sender in ("modest", "filler")
            for namespace in random.sample([*NAMESPACES, None], 2)
        ]
        # The table also has a marker for each namespace, and one that ends them.
        room = share * stage.load.capacity - ENTRY_BYTES * (len(NAMESPACES) + 1)
        self.senders = [self.world.spawn(self.send(*lane, room / SLOT_S / len(lanes))) for lane in lanes]

    async def send(self, sender: str, gateway: Member, namespace: str | None, bytes_per_s: float) -> None:
        due_s, sent = self.world.now(), []
        while self.is_on:
            payload = random.randbytes(round(faults.span(8, self.stage.load.capacity / 24)))
            put: Put = {"sender": sender, "gateway": gateway.name, "namespace": namespace, "length": len(payload)}
            put |= {"keccak": keccak.new(digest_bits=256, data=payload).hexdigest(), "sha256": sha256(payload)}
            # Most are repeated until they are taken, and a few are left in doubt.
            while not (is_taken := await self.offer(put, payload)) and self.is_on and random.random() < 0.95:
                await asyncio.sleep(0.5)
            if is_taken:
                sent.append((put, payload))
                self.taken.append(put)
                self.watches.append(self.world.spawn(self.watch(put)))
                if random.random() < 0.15:
                    await self.offer(*random.choice(sent[-12:]))
            due_s += (len(payload) + ENTRY_BYTES) / bytes_per_s
            await self.world.until(due_s)

    async def offer(self, put: Put, payload: bytes) -> bool:
        began, ip, key = self.world.now(), self.world.members[put["gateway"]].ip, self.world.keys[put["sender"]]
        status, body, headers = await call(ip, "/v1/puts" + query_of(put), payload, key)
        retry_after = headers.get("retry-after")
        self.world.note("durable put", **put, began=began, retry_after=retry_after, **answer_in(status, body))
        return status in (200, 202)

    async def ask(self, put: Put, gateway: Member, why: str) -> dict[str, Any]:
        began, path = self.world.now(), f"/v1/puts/0x00{put['keccak']}{query_of(put)}"
        status, body, _ = await call(gateway.ip, path, None, self.world.keys[put["sender"]])
        said = answer_in(status, body)
        self.world.note("put status", began=began, gateway=gateway.name, keccak=put["keccak"], why=why, **said)
        return said["answer"]

    async def watch(self, put: Put) -> None:
        said: dict[str, Any] = {}
        while said.get("status") != "published":
            await asyncio.sleep(random.uniform(2, 12))
            said = await self.ask(put, self.world.members[put["gateway"]], "poll")
        await self.stage.load.get(random.choice(self.stage.gateways), said["commitment"][2:], "fresh")

    async def drain(self, patience_s: float) -> None:
        """Stops putting, and waits until every put is published."""
        self.is_on = False
        await asyncio.wait(self.senders)
        await asyncio.wait(self.watches, timeout=patience_s)

    async def sweep(self, gateway: Member) -> None:
        for put in self.taken:
            if self.world.members[put["gateway"]].archive == gateway.archive:
                if commitment := (await self.ask(put, gateway, "sweep")).get("commitment"):
                    await self.stage.load.get(gateway, commitment[2:], "sweep")


class Follower:
    """Follows a namespace from the first slot. After a break it resumes at any of its gateways, in either way."""

    def __init__(self, world: World, namespace: str, gateways: list[Member]) -> None:
        self.world, self.namespace, self.gateways, self.next = world, namespace, gateways, 0
        self.about = {"follower": random.getrandbits(48), "namespace": namespace}
        world.note("follower", **self.about)
        world.spawn(self.follow())

    async def follow(self) -> None:
        while True:
            with suppress(OSError):
                await self.listen(random.choice(self.gateways))
            await asyncio.sleep(0.3)

    async def listen(self, gateway: Member) -> None:
        path, key = f"/v1/namespaces/{self.namespace}/stream?from=", self.world.keys["reader"]
        if self.next and random.random() < 0.5:
            reader, writer = await send(gateway.ip, f"{path}0", None, key, f"Last-Event-ID: {self.next - 1}\r\n")
        else:
            reader, writer = await send(gateway.ip, f"{path}{self.next}", None, key)
        event: dict[str, str] = {}
        with closing(writer):
            while (line := (await asyncio.wait_for(reader.readline(), SILENT_S)).decode()).endswith("\n"):
                name, _, value = line.strip().partition(":")
                event[name] = value.strip()
                if line.isspace():
                    self.take(gateway, event)
                    event = {}

    def take(self, gateway: Member, event: dict[str, str]) -> None:
        if "data" in event:
            said = json.loads(event["data"])
            self.world.note(event["event"], **self.about, gateway=gateway.name, id=event.get("id"), answer=said)
            if event["event"] == "listing":
                self.next = int(said["slot"]) + 1


async def ask_listing(world: World, gateway: Member, namespace: str, slot: int, why: str) -> None:
    asked = {"began": world.now(), "gateway": gateway.name, "namespace": namespace, "slot": slot, "why": why}
    status, body, _ = await call(gateway.ip, f"/v1/namespaces/{namespace}/slots/{slot}", None, world.keys["reader"])
    world.note("asked listing", **asked, **answer_in(status, body))


async def ask_listings(stage: Stage) -> None:
    while stage.load.is_on:
        await asyncio.sleep(0.3)
        for slot in stage.chain.slots[-random.randint(1, 3) :][:1]:
            await ask_listing(stage.world, random.choice(stage.gateways), random.choice(NAMESPACES), slot.number, "new")


async def kill(world: World, members: list[Member]) -> None:
    """One that has a disk of its own also loses what it had not synced."""
    down_s, hosts = random.choice([0, faults.span(0.1, 25)]), [it.host for it in members if hasattr(it, "host")]
    await (cut_power(world, hosts, down_s) if hosts else faults.restart(world, members, down_s))


async def kill_at_worst_moments(stage: Stage, weather: asyncio.Task[None]) -> None:
    """Kills a gateway just after its 202, or while it takes a decision in."""
    world = stage.world
    while not weather.done():
        for gateway in stage.idle(stage.gateways, 1):
            if random.random() < 0.5:
                await world.noted("durable put", world.now() + SLOT_S, gateway=gateway.name, status=202)
            else:
                await world.noted("decision", world.now() + SLOT_S)
                await asyncio.sleep(faults.span(0.005, 1))
            if not gateway.is_busy:
                stage.strike([gateway], kill(world, [gateway]))
        await asyncio.sleep(random.uniform(1, 8))


class Rollups(Stage):
    """A small network, to which only durable puts come."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder, 20, 16, 10)

    async def open(self, name: str, share: float) -> None:
        await self.begin(name, 16, 4, fillers=0, has_modest_puts=False)
        self.batchers = Batchers(self, share)
        choices = [self.gateways, self.gateways, *([it] for it in self.gateways)]
        self.followers = [Follower(self.world, name, them) for name in NAMESPACES for them in choices]
        self.world.spawn(ask_listings(self))

    async def close(self, drain_s: float) -> None:
        """Gives each put `drain_s` and five slots to be published, and then asks every gateway for everything."""
        await self.calm(0)
        await self.batchers.drain(drain_s + 5 * SLOT_S)
        world, decided = self.world, [it.number for it in self.chain.slots if it.decision]
        self.followers += [Follower(world, name, [it]) for name in NAMESPACES for it in self.gateways]
        give_up = world.now() + 5 * SLOT_S
        while any(it.next <= decided[-1] for it in self.followers) and world.now() < give_up:
            await asyncio.sleep(0.5)
        world.note("followed", slot=decided[-1])
        await asyncio.gather(*map(self.batchers.sweep, self.gateways))
        for slot in decided:
            for name in NAMESPACES:
                await asyncio.gather(*(ask_listing(world, it, name, slot, "sweep") for it in self.gateways))
        await self.finish(50)


@play
async def queues(folder: Path, slots: int | None) -> Script:
    """Durable puts at 90% of what blobs hold, while gateways and builders are killed."""
    stage = Rollups(folder)
    for gateway in [it for it in stage.gateways if it.archive in ("first", "all")]:
        Host(stage.world, [gateway])
        gateway.set_disk(SYNC_S / 10)
    yield stage
    await stage.open("queues", 0.9)
    await stage.calm(1)
    weather = stage.world.spawn(stage.weather(slots or 24, 0, 1, 1.2, 0.3, kill))
    await kill_at_worst_moments(stage, weather)
    await stage.calm(0)
    slot, everybody = await stage.slot("all gateways and builders are killed"), stage.gateways + stage.builders
    await stage.strike(everybody, faults.restart(stage.world, everybody, 2), slot.start + faults.span(0.05, 2))
    await stage.calm(1)
    await stage.close(640)


@play
async def lapses(folder: Path, _: int | None) -> Script:
    """The chain accepts no blob for ten times the gateways' patience. Durable puts must outlast that."""
    stage, patience_s = Rollups(folder), 28
    for gateway in stage.gateways:
        gateway.settings["gateway.patience_s"] = patience_s
    yield stage
    await stage.open("lapses", 0.2)
    await stage.calm(1)
    for _ in range(10 * patience_s // SLOT_S + 2):
        await stage.slot("rejected", is_rejected=True)
    await stage.weather(3, 0, 1, 1.2, 0.3, kill)
    await stage.close(10 * patience_s)


@play
async def backlog(folder: Path, _: int | None) -> Script:
    """More durable puts wait than a builder's queue takes, when all gateways and builders restart between two slots."""
    stage = Rollups(folder)
    yield stage
    await stage.open("backlog", 10)
    await stage.calm(1)
    everybody = stage.gateways + stage.builders
    await stage.strike(everybody, faults.restart(stage.world, everybody), stage.chain.slots[-1].start + 2)
    await stage.close(640)
