"""The network on which a play runs, and the list of plays."""

import asyncio
import json
import os
import random
import signal
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from pathlib import Path
from typing import Any

import faults
from consensus import Chain, Client, Slot
from load import Load
from world import Member, World, call

Script = AsyncIterator["Stage"]
Play = Callable[[Path, int | None], Script]
PLAYS: dict[str, Play] = {}


def play(function: Play) -> Play:
    PLAYS[function.__name__] = function
    return function


class Stage:
    """A running network. A blob of an eighth of the capacity can be held before the deadline, as at full size."""

    # Those of the network's settings that a play does not leave at their defaults.
    NETWORK: dict[str, Any] = {}

    def __init__(
        self,
        folder: Path,
        size: int,
        grid: int,
        committee: int,
        custody_s: int = 3600,
        spare: int = 0,
        special: dict[int, dict[str, Any]] | None = None,
        prefix: str = "127.1",
    ) -> None:
        network = {"chain": "0x" + os.urandom(32).hex(), "grid": grid, "committee": committee, "samples": 75}
        network |= self.NETWORK
        self.world, self.custody_s = World(folder, network, prefix), custody_s
        holdable = {"holdable_bytes": grid * grid * 16}
        world, special = self.world, special or {}
        slow = {"link.up_mbit": grid * grid // 256, "discovery.peers_file": "peers.json"}
        self.everybody = [
            Member(world, f"node{n}", "node", n, "third" if n == 4 else None, **holdable | special.get(n, {}))
            for n in range(size + spare)
        ]
        self.nodes = self.everybody[:size]
        self.builders = [
            Member(world, "builder", "builder", 900, **holdable, **{"link.up_mbit": 100}),
            Member(world, "slow-builder", "builder", 901, **holdable, **slow),
            # This one never falls back to small blobs.
            Member(world, "other-builder", "builder", 902, **{"link.up_mbit": 100}),
        ]
        archives = ["first", "second", "second", "all"]
        for index, archive in enumerate(archives):
            Member(world, f"gateway{index}", "gateway", None, archive, **{"archive.everything": archive == "all"})
        self.gateways = [it for it in world.members.values() if it.archive]

    async def begin(
        self,
        name: str,
        warm_up_s: int,
        put_gap_s: float = 1.0,
        fillers: int = 3,
        later_sets: Iterable[tuple[int, list[Member]]] = (),
        has_modest_puts: bool = True,
    ) -> None:
        world, members = self.world, list(self.world.members.values())
        world.note(
            "plan",
            play=name,
            network=world.network,
            custody_s=self.custody_s,
            members={it.name: it.about() for it in members},
        )
        peers = [{"validator": str(it.number), "address": it.about()["link"]} for it in self.everybody]
        (world.folder / "peers.json").write_text(json.dumps(peers))
        self.chain, boot = Chain(world, self.nodes, self.builders), list[str]()
        for member in members:
            member.configure(boot, self.custody_s)
            if member.is_standby:
                continue
            member.start()
            while not boot:
                status, body, _ = await call(member.ip, "/v1/node")
                boot = [json.loads(body)["record"]] if status == 200 else await asyncio.sleep(0.1, [])
            Client(self.chain, member)
            await asyncio.sleep(0)
        for builder in self.builders:
            world.tap(builder)
        world.spawn(world.watch_processes())
        # It takes the checker seconds to tell a set to hundreds of members, which would delay the first announcement.
        for first_slot, validators in later_sets:
            self.chain.name_set(first_slot, validators)
        first_start: float = round(world.now()) + warm_up_s
        # Runs that share a machine can take turns at its processors.
        if phase_s := os.environ.get("STORM_PHASE_S"):
            first_start += (int(phase_s) - world.genesis - first_start) % self.chain.slot_s
        world.spawn(self.chain.run(first_start))
        self.load = load = Load(world, self.chain, self.custody_s)
        await world.until(first_start - self.chain.notice_s)
        if has_modest_puts:
            world.spawn(load.send_modestly(put_gap_s))
        for work in load.ask_at_random(put_gap_s / 4), load.follow_all():
            world.spawn(work)
        for _ in range(fillers):
            world.spawn(load.fill(self.gateways))

    def strike(self, members: list[Member], fault: Awaitable[object], at_s: float = 0) -> asyncio.Task[None]:
        """Does a fault in the background, and audits its victims once they say that they are ready again."""

        async def work() -> None:
            await self.world.until(at_s)
            await fault
            for member in members:
                member.is_busy, member.client.health = False, None
                if member.command == "node" and (len(members) < 20 or random.random() < 0.15):
                    member.client.on_ready = self.load.audit_when_ready

        for member in members:
            member.is_busy = True
        return self.world.spawn(work())

    def together(self, members: list[Member], at_s: float, *some_faults: Awaitable[object]) -> asyncio.Task[None]:
        async def all_of_them() -> None:
            await asyncio.gather(*some_faults)

        return self.strike(members, all_of_them(), at_s)

    async def slot(self, label: str, **choices: object) -> Slot:
        """Takes the next slot that has no label yet."""
        while (slot := await self.chain.upcoming()).label:
            await asyncio.sleep(0.2)
        vars(slot).update(choices, label=label)
        return slot

    def idle(self, members: list[Member], count: int) -> list[Member]:
        members = [it for it in members if not it.is_busy]
        return random.sample(members, min(count, len(members)))

    async def weather(
        self,
        slots: int,
        node_faults: int,
        batch: int,
        gateway_chance: float,
        builder_chance: float,
        fault: Callable[[World, list[Member]], Awaitable[object]] = faults.any_fault,
    ) -> None:
        """Random faults in every slot, most of them timed to fall between its start and its verdicts."""
        world, spared = self.world, self.everybody[:2]
        for _ in range(slots):
            slot, lot = await self.chain.upcoming(), random.random()
            slot.builder = self.builders[random.random() < 0.3]
            if lot < 0.04:
                slot.is_rejected = True
            elif lot < 0.1:
                slot.delay_s = faults.span(1, 40)
            elif lot < 0.14:
                slot.number += random.choice([1, 1, 2, 300])
            elif lot < 0.16:
                slot.start += round(faults.span(1, 40))
            groups = [([it for it in self.everybody if it not in spared and not it.archive], batch)] * node_faults
            groups += [(self.gateways, 1)] * sum(random.random() < gateway_chance / 2 for _ in "ab")
            groups += [([slot.builder], 1)] * (random.random() < builder_chance)
            for members, most in groups:
                if members := self.idle(members, random.randint(1, most)):
                    into_s = random.choice([random.uniform(0, 0.6), random.uniform(0, 1.5), random.uniform(-8, 4)])
                    self.strike(members, fault(world, members), slot.start + into_s)
            await world.until(slot.start - self.chain.notice_s + 0.1)

    async def calm(self, slots: int) -> None:
        while any(it.is_busy for it in self.world.members.values()):
            await asyncio.sleep(0.5)
        for _ in range(slots):
            await self.world.until((await self.chain.upcoming()).start - self.chain.notice_s + 0.1)

    async def finish(self, audits_max: int = 1200) -> None:
        """Lets all faults and puts end, takes the builders away, and asks for everything."""
        await self.calm(1)
        self.load.is_on, give_up = False, self.world.now() + 70
        while self.load.puts_open and self.world.now() < give_up:
            await asyncio.sleep(0.5)
        await self.world.until(self.chain.next.start - self.chain.notice_s + 0.5)
        await self.world.until(self.chain.slots[-1].start + 5)
        with self.world.fault("gone", self.builders):
            await asyncio.gather(*(it.stop(signal.SIGTERM) for it in self.builders))
            await asyncio.sleep(self.chain.slot_s)
            await self.load.sweep(audits_max)
            self.world.note("end")
