"""Links with delay, which go through the program `line`, and routers that translate addresses."""

import asyncio
import os
import random
import struct
import subprocess
from collections import defaultdict
from pathlib import Path

import faults
from links import keep_silent, new_namespace
from plays import Attack
from stage import Stage, play
from terms import expect
from wire import WANT, number_of
from world import HTTP, LINK, addresses, shell

# These addresses are for benchmarks, and never leave the namespace.
PREFIX, NET, ENDS = "198.18", "198.18.0.0/15", 1 << 17
FIELDS = "delay_us", "jitter_us", "colludes", "detour_us", "loss_ppm", "yeses", "is_cut", "unused"


class Line:
    """Takes all datagrams to and from `nets` through `line.c`, which describes the settings."""

    def __init__(self, world, nets):
        self.world, self.ends = world, defaultdict(lambda: dict.fromkeys(FIELDS, 0))
        program, knobs = world.folder / "line", world.folder / "line.knobs"
        self.knobs = os.open(knobs, os.O_RDWR | os.O_CREAT)
        os.ftruncate(self.knobs, ENDS * 4 * len(FIELDS))
        shell(f"""
            cc -O2 -o {program} {Path(__file__).with_name("line.c")}
            ip tuntap add line mode tun; ip link set line up txqueuelen 20000; ip address add {PREFIX}.255.1 dev line
            cd /proc/sys/net/ipv4; echo 1 > ip_forward; echo 1 > conf/all/accept_local
            echo 0 | tee conf/*/rp_filter conf/*/send_redirects > /dev/null
            ip route add {NET} dev line table 7
            ip rule add pref 100 lookup local; ip rule delete pref 0; ip rule add pref 1 iif line goto 100""")
        for net in nets:
            shell(f"for way in from to; do ip rule add pref 2 $way {net} ipproto udp lookup 7; done")
        subprocess.Popen(["setpriv", "--pdeathsig=KILL", program, "line", knobs])

    def set(self, members, **settings):
        for ip in (it.link_ips[-1] for it in members):
            self.ends[ip] |= settings
            end = struct.pack(f"{len(FIELDS)}i", *self.ends[ip].values())
            os.pwrite(self.knobs, end, number_of(ip) % ENDS * len(end))

    async def fault(self, what, member, lasts_s, **settings):
        before = dict(self.ends[member.link_ips[-1]])
        with self.world.fault(what, [member], **settings):
            self.set([member], **settings)
            await asyncio.sleep(lasts_s)
            self.set([member], **before)


@play
async def detours(folder, slots):
    """A withholder's victims lose nearly all that comes in, are cut off, or hear honest peers late."""
    stage = Attack(folder, PREFIX)
    world, victims, [spare] = stage.world, stage.plain[:12], stage.some(stage.SPARES)
    line = Line(world, [it.ip for it in [*victims, spare]])
    line.set(stage.colluders, colludes=1)
    line.set([*victims, spare], delay_us=10_000, jitter_us=2000)
    yield stage
    await stage.begin("detours", 40)
    await stage.calm(2)

    def loss(member, _):
        """As junk at a closed port causes it. Colluders send enough yeses for one, or for a few, to get through."""
        share = random.choice([0.03, 0.01, 0.003])
        settings = {"loss_ppm": round(1e6 * (1 - share)), "yeses": round(random.choice([1, 1, 2, 5]) / share)}
        return line.fault("loss, and repeated yeses", member, 3, **settings), 1.5

    def cut(member, slot):
        """Honest peers are far away for the whole slot, so the colluders are heard first."""
        far = line.fault("honest peers are far", member, 8, detour_us=random.choice([300_000, 350_000]))
        stage.strike([member], far, slot.start - 3)
        ends_s = random.uniform(2.2, 3.1)
        lasts_s = random.choice([0.2, 0.4, ends_s - 1.5])
        return line.fault("cut in", member, lasts_s, is_cut=1), ends_s - lasts_s

    def detour(member, _):
        return line.fault("detour", member, 2, detour_us=random.choice([350_000, 600_000])), random.uniform(1.9, 3)

    attacks = [("loss, and repeated yeses", loss), ("an uneven cut", cut), ("a detour", detour)]
    for label, attack in attacks * ((slots or 12) // 6):
        slot = await stage.withhold(label, them := [*random.sample(victims, len(victims)), spare])
        for member in them:
            fault, into_s = attack(member, slot)
            stage.strike([member], fault, slot.start + into_s)
        await stage.spare_slot()
    await stage.withhold("withheld, and no fault", victims)
    await stage.spare_slot()
    # Distance alone is no fault, up to a round trip of 400 ms.
    for index, member in enumerate(victims):
        line.set([member], delay_us=(10_000, 40_000, 80_000)[index % 3])
    async for _ in keep_silent(stage, "silence, at a distance", 3, seated=victims[:3]):
        pass
    await stage.spare_slot()
    await stage.finish(300)


def choose_listeners(stage):
    """Chooses sixteen nodes to watch. The first eight know only nine in ten of their peers."""
    watched = stage.plain[:16]
    thin, unknown = addresses(watched[:8]), addresses(stage.nodes[40::9])
    stage.world.drop(*(f"ip saddr {a} ip daddr {b} meta l4proto udp" for a, b in [(thin, unknown), (unknown, thin)]))
    return watched


@play
async def batches(folder, slots):
    """60% keep silent. Members lose twenty of their streams' requests: the first, or later ones."""
    stage = Attack(folder)
    world, watched = stage.world, choose_listeners(stage)
    yield stage
    await stage.begin("batches", 40)
    await stage.calm(2)

    async def lose_wants(member, slot, first):
        lost = f" numgen inc mod 100000 {first}-{first + 19}"
        with world.fault("loss", [member]):
            undo = world.drop(faults.message(WANT, slot, [member], stage.nodes) + lost)
            verdict = await world.noted("verdict", slot.start + 5, member=member.name, slot=slot.number)
            await undo()
        if str(member.number) in slot.json["committee"]:
            what = f"a member with a {'thin' if member in watched[:8] else 'full'} view, from request {first}"
            expect(world, "want", what, verdict and verdict["available"], True)

    async for slot in keep_silent(stage, "silence, and lost requests", slots or 6, seated=watched[5:10]):
        for index, member in enumerate(watched):
            world.spawn(lose_wants(member, slot, (0, 200)[(index + slot.number) % 2]))
    await stage.spare_slot()
    await stage.finish(100)


@play
async def stalls(folder, slots):
    """60% keep silent. Nodes that know all their peers, or nine in ten, are stopped for a part of every 400 ms."""
    stage = Attack(folder)
    world, watched = stage.world, choose_listeners(stage)
    yield stage
    await stage.begin("stalls", 40)
    await stage.calm(2)

    async def stutter(member, stall_s):
        for _ in range(6):
            await faults.pause(world, [member], stall_s)
            await asyncio.sleep(0.4 - stall_s)

    async for slot in keep_silent(stage, "silence, and stalls", slots or 6, seated=watched[6:10]):
        for index, member in enumerate(watched):
            stall_s = (0, 0.1, 0.135)[(index + slot.number) % 3]
            world.note("stalls", member=member.name, slot=slot.number, stall_s=stall_s, is_thin=index < 8)
            if stall_s:
                stage.strike([member], stutter(member, stall_s), slot.start + 1.7)
    await stage.spare_slot()
    await stage.finish(100)


def put_behind_router(member, changes_ports):
    """The router forwards the node's two ports, and lets in nothing else but answers. Nobody tells the node."""
    number, (router, router_pid), (member.enter, pid) = member.number, new_namespace(), new_namespace()
    public, home, wire = f"198.19.{number}", f"10.98.{number}", f"10.99.{number}"
    member.link_ips, member.ip = [f"{home}.2", f"{public}.2"], f"{wire}.2"
    member.settings |= {"link.listen": f"0.0.0.0:{LINK}", "discovery.listen": f"0.0.0.0:{LINK + 1}"}
    member.settings |= {"http.listen": f"{member.ip}:{HTTP}", "link.map_ports": False}
    for enter, device, net, far, far_pid in [
        ([], f"wan{number}", public, router, router_pid),
        (router, "home", home, member.enter, pid),
        ([], f"lan{number}", wire, member.enter, pid),
    ]:
        shell(f"ip link add {device} up gso_max_segs 1 type veth peer {device} netns {far_pid}", enter)
        shell(f"ip address add {net}.1/24 dev {device}", enter)
        shell(f"ip link set {device} up gso_max_segs 1; ip address add {net}.2/24 dev {device}", far)
    shell(f"ip link set lo up; ip route add default via {home}.1", member.enter)
    forward = f"iifname wan{number} udp dport {LINK}-{LINK + 1} dnat {home}.2"
    rules = f"""table ip nat {{
        chain i {{ type nat hook prerouting priority -100; {forward}; }}
        chain o {{ type nat hook postrouting priority 100; oifname wan{number} masquerade {"random" * changes_ports}; }}
    }}"""
    shell(f"ip route add default via {public}.1; echo 1 > /proc/sys/net/ipv4/ip_forward; nft '{rules}'", router)


@play
async def homes(folder, slots):
    """Round trips of up to 200 ms, with jitter and some loss. Eight nodes are behind routers. Random faults."""
    stage = Stage(folder, 20, 16, 10, prefix=PREFIX)
    for member in stage.nodes[12:]:
        put_behind_router(member, member.number % 2)
    line = Line(stage.world, [NET])
    for member in stage.world.members.values():
        line.set([member], delay_us=random.randrange(5000, 45_000), jitter_us=5000, loss_ppm=5000)
    yield stage
    await stage.begin("homes", 25)
    await stage.calm(5)
    await stage.weather(slots or 24, 1, 2, 0.3, 0.12)
    await stage.finish(300)
