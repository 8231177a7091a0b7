"""Power cuts that drop what was not synced, and the plays that have them.

SIGKILL leaves the page cache, so it cannot show a missing sync. Here a host has an ext4 of its own, which is shut down
without a flush. A sync of any file commits its whole journal, so a missing sync of a *folder* shows only by luck.
"""

import asyncio
import errno
import fcntl
import os
import random
import struct

import faults
from consensus import SLOT_S
from stage import Stage, play
from wire import KIND_AT, YES, Tap
from world import addresses, shell

SHUT_DOWN, WITHOUT_FLUSH, LYING = 0x8004587D, struct.pack("I", 2), -1
# A sync takes this long, so that a cut can fall between an answer and the sync that should have come before it.
SYNC_S = 0.04


class Host:
    """Some members and their disk."""

    def __init__(self, world, members):
        self.world, self.members, self.folder = world, members, world.folder / f"{members[0].name}.disk"
        self.folder.mkdir()
        image = self.folder.with_suffix(".image")
        shell(f"truncate -s 512M {image}; mkfs.ext4 -q -b 4096 -J size=4 -N 30000 -E lazy_itable_init=0 {image}")
        # Nothing is to be written early by ext4's own kindness.
        self.mount = f"mount -o loop,data=writeback,noauto_da_alloc,commit=600 {image} {self.folder}"
        shell(self.mount)
        for member in members:
            member.home, member.host = self.folder, self

    def lose_power(self):
        folder = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(folder, SHUT_DOWN, WITHOUT_FLUSH)
        os.close(folder)
        # A child of ours may have that descriptor for a moment.
        shell(f"umount {self.folder} || (sleep 0.5; umount {self.folder}); {self.mount}")


async def cut_power(world, hosts, down_s=0.0, disk="same"):
    members = [it for host in hosts for it in host.members]
    with world.fault("power cut", members, restarts=True, disk=disk):
        await asyncio.gather(*(it.stop() for it in members))
        await asyncio.gather(*(asyncio.to_thread(it.lose_power) for it in hosts))
        await asyncio.sleep(down_s)
        for member in random.sample(members, len(members)):
            member.start()
            member.client.health = None
            member.client.news.set()
            await asyncio.sleep(0)


async def cut_and_audit(stage, member, slot, owes_columns):
    """The node comes back with no peers to mend it, so that an audit shows what its disk had."""
    world, cut_at = stage.world, stage.world.now()
    with world.fault("partition", [member]):
        undo = world.drop(f"ip saddr {addresses(stage.nodes)} ip daddr {member.ip} meta l4proto udp")
        await cut_power(world, [member.host])
        await world.until(max(world.now() + 3, slot.start + SLOT_S + 0.1))
        for it in stage.chain.slots[-6:]:
            if it.header() and (it.number < slot.number or (it is slot and owes_columns)):
                await stage.load.audit(member, it, "alone", cut_at=cut_at, owes_row=it.start + SLOT_S <= cut_at)
        await undo()


async def cut_at_verdict(stage, member, slot):
    said = await stage.world.noted("verdict", slot.start + 4, member=member.name, slot=slot.number)
    await cut_and_audit(stage, member, slot, bool(said) and said["ground"] == "held")


async def cut_at_confirmed_put(stage, gateway):
    """Nobody else has the payload for good, so the archive's files are looked at too, before it can be mended."""
    world, payload = stage.world, random.randbytes(200)
    if await stage.load.put("reader", gateway, payload, False) == 200:
        cutting = world.spawn(cut_power(world, [gateway.host], 1.5))
        await asyncio.sleep(1)
        files = [it for it in gateway.archive_folder.rglob("*") if it.is_file()]
        is_kept = any(payload[:100] in it.read_bytes() or payload[100:] in it.read_bytes() for it in files)
        world.note("probe", promise="G2b", what="in the archive after a power cut", got=is_kept, allowed=[True])
        await cutting


async def lie_and_cut(stage, member, slot):
    """The control: if syncs do nothing, a power cut must lose the verdict."""
    world = stage.world
    with world.fault("failing syncs that seem to succeed", [member]):
        member.set_disk(0, LYING)
        await world.until(slot.start + 4)
        await cut_power(world, [member.host], disk="lying")
        member.set_disk(SYNC_S)
    forgotten = await world.noted("no record", world.now() + 20, member=member.name, slot=slot.number)
    assert forgotten, "this disk keeps what was not synced"


async def fail_and_cut(stage, member, slot):
    """The syncs of one slot fail. The node has two slots to notice, and to write again what they covered."""
    await faults.spoil_disk(stage.world, [member], 3, 0, errno.EIO)
    member.set_disk(SYNC_S)
    await stage.world.until(slot.start + 2 * SLOT_S - 1)
    is_ready = await stage.world.noted("health", stage.world.now() + 6, member=member.name, status=200)
    await (cut_and_audit(stage, member, slot, True) if is_ready else asyncio.sleep(0))


@play
async def power(folder, slots):
    """Power cuts just after a verdict, a confirmed put or a signature, at random moments, and everywhere at once."""
    stage = Stage(folder, 20, 16, 10)
    world, members = stage.world, list(stage.world.members.values())
    archives = {it.archive or it.name: [] for it in members}
    for member in members:
        archives[member.archive or member.name].append(member)
        member.set_disk(SYNC_S)
    hosts, nodes = [Host(world, it) for it in archives.values()], stage.nodes[5:]
    yield stage
    await stage.begin("power", 16, 0.7)
    await stage.calm(2)
    slot, [liar] = await stage.slot("a disk lies"), stage.idle(nodes, 1)
    stage.strike([liar], lie_and_cut(stage, liar, slot), slot.start - 1)
    for turn in range(slots or 20):
        slot = await stage.slot("power cuts", builder=stage.builders[turn % 2])
        for member, episode in zip(stage.idle(nodes, 2 + (turn % 4 == 0)), [cut_at_verdict] * 2 + [fail_and_cut]):
            stage.strike([member], episode(stage, member, slot), slot.start - 0.2)
        for host in random.sample([it for it in hosts[2:] if not any(one.is_busy for one in it.members)], 1):
            into_s = random.choice([random.uniform(0, 0.5), random.uniform(0, SLOT_S)])
            stage.strike(host.members, cut_power(world, [host]), slot.start + into_s)
        for gateway in stage.idle(stage.gateways, 1):
            stage.strike(gateway.host.members, cut_at_confirmed_put(stage, gateway), slot.start - 3)
        if turn % 4 == 1 and not slot.builder.is_busy:
            stage.strike([slot.builder], cut_at_signature(world, slot), slot.start - 0.2)
        if turn % 10 == 9:
            await stage.calm(1)
            await cut_everything(stage, hosts)
    await stage.finish(600)


async def cut_at_signature(world, slot):
    """The builder comes back with a slow clock and a lagging client, so that only its disk knows what it signed."""
    builder = [slot.builder]
    await world.noted("signed", slot.start + 2, slot=slot.number)
    await asyncio.gather(
        cut_power(world, [slot.builder.host]),
        faults.step_clock(world, builder, -3, 5),
        faults.set_client(world, builder, 2, lag_s=10.5),
    )


async def cut_everything(stage, hosts):
    """At the moment at which the chain accepts a blob."""
    world, slot = stage.world, await stage.slot("everything loses power")

    async def cut():
        await world.noted("decision", slot.start + 5, slot=slot.number)
        await cut_power(world, hosts, 2)

    await stage.strike(list(world.members.values()), cut(), slot.start)
    await stage.calm(3)


async def cut_at_yes(stage, member, slot):
    """It has no seat, so a "yes" from it means that its columns are on disk."""
    world, heard = stage.world, asyncio.Event()
    tap = Tap(lambda *_: heard.set(), {KIND_AT: YES, KIND_AT + 1: slot.number}, sources=[member])
    await asyncio.wait([waiting := asyncio.create_task(heard.wait())], timeout=slot.start + 4 - world.now())
    waiting.cancel()
    tap.close()
    await cut_and_audit(stage, member, slot, heard.is_set())


@play
async def blackout(folder, _):
    """With a roll call: custodians lose power as they say "yes", members as they vote, and then everybody."""
    stage = Stage(folder, 272, 32, 100)
    world, alone = stage.world, stage.nodes[10:34]
    rest = [it for it in world.members.values() if it not in alone]
    hosts = [Host(world, [it]) for it in alone] + [Host(world, rest[at : at + 50]) for at in range(0, 200, 50)]
    hosts.append(Host(world, rest[200:]))
    for member in alone:
        member.set_disk(3 * SYNC_S)
    yield stage
    await stage.begin("blackout", 40)
    await stage.calm(2)
    for at in range(0, len(alone), 6):
        custodians, members = alone[at : at + 4], alone[at + 4 : at + 6]
        slot = await stage.slot("power cuts", seated=members, unseated=custodians)
        for member in custodians + members:
            episode = cut_at_yes if member in custodians else cut_at_verdict
            stage.strike([member], episode(stage, member, slot), slot.start - 0.2)
    await stage.calm(0)
    await cut_everything(stage, hosts)
    await stage.finish(600)
