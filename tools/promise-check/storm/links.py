"""Links with rates and queues, floods, views that differ, and nodes that move. The kernel here adds no delay."""

import asyncio
import random
import subprocess
import sys
from asyncio.subprocess import PIPE
from pathlib import Path

import faults
from hostile import Liars
from plays import Attack
from stage import play
from world import LINK, addresses, shell

UP_MBIT, DOWN_MBIT, QUEUE_S, SHORT_QUEUE_S, CLOSED_PORT = 25, 50, 0.05, 0.005, 9


def shape(members, victims):
    """Gives each an uplink and a downlink. They must be among the first 31, so that others' datagrams cost nothing."""
    lines, first = ["qdisc add dev lo clsact"], members[0].ip.rpartition(".")[0] + ".0/27"
    for way, field, at, mbit in ("egress", "src", 12, UP_MBIT), ("ingress", "dst", 16, DOWN_MBIT):
        device, udp = f"by-{field}", "protocol ip u32 match ip protocol 17 0xff"
        shell(f"ip link set lo mtu 1500; ip link add {device} up txqueuelen 10000 type ifb")
        add = f"filter add dev {device} parent 1: prio 1"
        lines += [
            f"filter add dev lo {way} {udp} match ip {field} {first} action mirred egress redirect dev {device}",
            f"qdisc add dev {device} root handle 1: htb",
            f"{add} handle 2: protocol ip u32 divisor 256",
            f"{add} {udp} hashkey mask 0xff at {at} link 2:",
        ]
        for index, member in enumerate(members, 2):
            # Small datagrams slip into a full queue that counts bytes, so the victims' queues count packets.
            queue = f"bfifo limit {round(mbit * 125_000 * QUEUE_S)}"
            if member in victims and field == "dst":
                queue = f"pfifo limit {round(mbit * 125_000 * victims[member] / 1500)}"
            place, bucket = f"1:{index:x}", int(member.ip.rpartition(".")[2])
            lines += [
                f"class add dev {device} parent 1: classid {place} htb rate {mbit}mbit burst 8k cburst 8k quantum 1514",
                f"qdisc add dev {device} parent {place} {queue}",
                f"{add} protocol ip u32 ht 2:{bucket:x}: match ip {field} {member.ip} flowid {place}",
            ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(lines), text=True, check=True)


async def flood(world, members, what, from_s, lasts_s, mbit, port=LINK, length=1400, pulse_s=0.001):
    options = {"port": port, "bytes": length, "mbit": mbit, "lasts-s": lasts_s, "pulse-s": pulse_s}
    options = [f"--{key}={value}" for key, value in (options | {"from-unix-s": world.genesis + from_s}).items()]
    command = sys.executable, Path(__file__).with_name("flood"), *options, *(it.ip for it in members)
    process = await asyncio.create_subprocess_exec(*command, stdout=PIPE)
    await world.until(from_s)
    with world.fault(what, members):
        world.note("flooded", what=what, wanted_mbit=mbit, mbit=float((await process.communicate())[0]))


async def cut_unevenly(stage, members, lasts_s):
    """After a cut, the colluders are heard 300 ms before the honest, as if they were nearer."""
    world = stage.world
    with world.fault("cut, and colluders are nearer", members):
        undo = world.drop(f"ip saddr {addresses(stage.honest)} ip daddr {addresses(members)} meta l4proto udp")
        await faults.cut(world, members, lasts_s, "in")
        await asyncio.sleep(0.35)
        await undo()


async def keep_silent(stage, label, slots, down=(), **choices):
    """The colluders send nothing in these slots, and the builder does not fall back to small blobs."""
    world, colluders = stage.world, stage.colluders
    first = await stage.slot(label, malicious=colluders, builder=stage.builders[2], **choices)
    stage.strike(colluders, faults.pause(world, colluders, 12 * slots - 6), first.start - 1)
    stage.strike(down, faults.pause(world, down, 12 * slots - 6), first.start - 1) if down else None
    yield first
    for _ in range(slots - 1):
        yield await stage.slot(label, malicious=colluders, builder=stage.builders[2], **choices)


@play
async def links(folder, _):
    """31 honest nodes have 25 Mbit/s up and 50 down. A withholder's victims are flooded, while colluders repeat."""
    stage = Attack(folder)
    world, victims, spares = stage.world, stage.plain[:1], stage.some(stage.SPARES)
    short_queued = stage.plain[1:2]
    shape(stage.honest[:31], dict.fromkeys(victims + spares, QUEUE_S) | {short_queued[0]: SHORT_QUEUE_S})
    yield stage
    await stage.begin("links", 40)
    liars = await Liars().start(stage)
    await stage.calm(2)
    async for _ in keep_silent(stage, "silence, and 5% down", 2, stage.plain[-13:]):
        pass
    await stage.spare_slot()
    # These fill no link, so their targets stay steady.
    async for slot in keep_silent(stage, "silence, and bursts", 1, seated=victims):
        world.spawn(flood(world, victims, "bursts", slot.start, 4, 1.1, length=0, pulse_s=0.12))
    for label, them, fault in [
        ("junk at a closed port", victims, {"mbit": 800, "port": CLOSED_PORT}),
        ("a flood that is read", victims, {"mbit": 800}),
        ("fragments", victims, {"mbit": 600, "length": 4000}),
        ("pulses at a short queue", short_queued, {"mbit": 400, "pulse_s": 0.01, "port": CLOSED_PORT}),
        ("loss", victims, lambda them: faults.cut(world, them, 3.5, "in", 94)),
        ("an uneven cut", victims, lambda them: cut_unevenly(stage, them, 1)),
    ]:
        await stage.spare_slot()
        slot = await stage.withhold(label, them := them + spares)
        world.spawn(liars.order(slot, them[:1], "repeat"))
        if callable(fault):
            stage.strike(them, fault(them), slot.start + 1.5)
        for member in [] if callable(fault) else them:
            stage.strike([member], flood(world, [member], label, slot.start + 1.6, 2, **fault))
    await stage.spare_slot()
    drops = subprocess.run("tc -s qdisc show dev by-dst root".split(), capture_output=True, text=True).stdout
    assert "(dropped 0," not in drops, "no downlink was ever full"
    await stage.finish(400)
    await liars.end()


def new_namespace():
    """The command that enters it, and the process that holds it."""
    command = ["setpriv", "--pdeathsig=KILL", "unshare", "--net", "sh", "-c", "echo; exec sleep 3600"]
    holder = subprocess.Popen(command, stdout=subprocess.PIPE)
    holder.stdout.readline()
    return ["nsenter", f"--net=/proc/{holder.pid}/ns/net"], holder.pid


class Mover:
    """Puts a node in a network namespace of its own, where its one public address can change."""

    def __init__(self, member):
        self.member, self.net, self.device = member, f"198.19.{member.number}", f"wan{member.number}"
        member.enter, pid = new_namespace()
        # The firewall must know the next address too, or a withheld blob would get out after the move.
        member.link_ips = [f"{self.net}.3", f"{self.net}.2"]
        # Its consensus client reaches it over a wire of its own.
        member.ip = f"10.99.{member.number}.2"
        member.settings |= {"link.listen": f"0.0.0.0:{LINK}", "discovery.listen": f"0.0.0.0:{LINK + 1}"}
        member.settings |= {"http.listen": f"{member.ip}:3100", "link.map_ports": False}
        for device, net in (self.device, self.net), (f"lan{member.number}", member.ip[:-2]):
            shell(f"ip link add {device} up gso_max_segs 1 type veth peer {device} netns {pid}")
            shell(f"ip address add {net}.1/24 dev {device}")
            self.inside(f"ip link set {device} up gso_max_segs 1; ip address add {net}.2/24 dev {device}")
        self.inside(f"ip link set lo up; ip route add default via {self.net}.1")

    def inside(self, script):
        shell(script, self.member.enter)

    async def move(self):
        member, ip = self.member, self.member.link_ips[0]
        with member.world.fault("move", [member]):
            script = f"ip address flush dev {self.device}; ip address add {ip}/24 dev {self.device}"
            await asyncio.to_thread(self.inside, f"{script}; ip route add default via {self.net}.1")
            member.link_ips.reverse()


@play
async def views(folder, _):
    """One pair of validators in ten can never meet, so no two views are the same. Four nodes change their addresses."""
    # A node takes only a public address from its interface. These are for benchmarks, and never leave the namespace.
    stage = Attack(folder, "198.18")
    world, movers = stage.world, [Mover(it) for it in stage.plain[-4:]]
    stage.plain, everybody = stage.plain[:-4], addresses(stage.nodes[5:])
    between = f"ip saddr {everybody} ip daddr {everybody} meta l4proto udp"
    world.drop(
        *(f"{between} jhash ip {a} . ip {b} mod 20 seed 1 0" for a, b in [("saddr", "daddr"), ("daddr", "saddr")])
    )
    yield stage
    await stage.begin("views", 50)
    await stage.calm(3)
    for _ in range(2):
        await stage.withhold("withheld", stage.idle(stage.plain, 24))
        await stage.spare_slot()
    async for _ in keep_silent(stage, "silence, and 5% down", 2, stage.plain[-13:]):
        pass
    await stage.spare_slot()

    def move(some, slot):
        for mover in some:
            stage.strike([mover.member], mover.move(), slot.start + random.uniform(0, 3))
        return [it.member for it in some]

    moved = move(movers[:2], await stage.slot("moves"))
    for _ in range(2):
        await stage.slot("after moves", seated=moved)
    moved = None
    async for slot in keep_silent(stage, "silence, and moves", 4, seated=[it.member for it in movers[2:]]):
        moved = moved or move(movers[2:], slot)
    await stage.spare_slot()
    await stage.finish(400)
