"""What operators and their clients get wrong: calls that are broken off, a key in two places, and an upgrade."""

import asyncio
import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
from contextlib import suppress

from Crypto.Hash import keccak

import faults
from consensus import SLOT_S, Client
from record import sha256
from stage import Stage, play
from terms import OTHER, expect
from world import HTTP, LARKSPURD, Member


async def break_off(ip, path, body, token, after_s, share=1):
    """Sends `share` of a call's body, reads nothing, and closes or resets the connection `after_s` later."""
    head = f"{'GET' if body is None else 'POST'} {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n"
    body, loop = body or b"", asyncio.get_running_loop()
    request = f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body[: int(len(body) * share)]
    with socket.socket() as link, suppress(OSError):
        link.setblocking(False)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", random.random() < 0.5, 0))
        await loop.sock_connect(link, (ip, HTTP))
        # A client that never reads may also ask many times, which fills the buffers on the way.
        await asyncio.wait_for(loop.sock_sendall(link, request * (40 if after_s > 30 and not body else 1)), 5)
        await asyncio.sleep(after_s)


def make_impatient(client):
    """Has a consensus client hang up on each of its calls twice, while the node is at work on it, and then make it."""
    patient = client.call

    async def call(path, body=None):
        for _ in range(2 if body is not None else 0):
            sent, after_s = json.dumps(body).encode(), faults.span(0.0002, 0.02)
            await break_off(client.member.ip, path, sent, client.member.token(), after_s)
            client.world.note("hung up", member=client.member.name, path=path)
        return await patient(path, body)

    client.call = call


async def abandon_put(stage, gateway):
    """Hangs up on a put, and repeats it. What was sent only in part must never be published."""
    world, load, is_whole = stage.world, stage.load, random.random() < 0.7
    payload, began = random.randbytes(2 * random.randrange(50, 300)), world.now()
    sent = payload if is_whole else payload[: len(payload) // 2]
    digest = keccak.new(digest_bits=256, data=sent).hexdigest()
    await break_off(gateway.ip, "/put", payload, world.keys["reader"], faults.span(0.001, 14), len(sent) / len(payload))
    asked = {"sender": "reader", "gateway": gateway.name, "keccak": digest, "sha256": sha256(sent), "began": began}
    world.note("put", **asked, status=0, is_abandoned=True)
    if not is_whole:
        await asyncio.sleep(3 * SLOT_S)
        expect(world, "G4b", "half of a body", await load.get(gateway, "00" + digest, "never put") == 200, False)
    elif random.random() < 0.5:
        load.offered.append(digest)
    else:
        await load.put("reader", gateway, payload, False)


@play
async def rude(folder, slots):
    """Rollups and consensus clients hang up on their calls, or never read the answers. Later, processes fail too."""
    stage = Stage(folder, 20, 16, 10)
    yield stage
    await stage.begin("rude", 16)
    world, load = stage.world, stage.load
    await stage.calm(2)
    for member in {*stage.nodes[::2], *stage.gateways, *stage.builders}:
        make_impatient(member.client)

    async def be_rude():
        while load.is_on:
            gateway, node = random.choice(stage.gateways), random.choice(stage.nodes)
            after_s = random.choice([faults.span(0.0002, 0.3), faults.span(0.0002, 5), faults.span(30, 90)])
            commitment = random.choice([it for _, it in load.confirmed[-12:]] + ["00" + random.randbytes(32).hex()])
            path = f"/{random.choice(['get', 'proof'])}/0x{commitment}"
            world.spawn(break_off(gateway.ip, path, None, world.keys["filler"], after_s))
            confirmation = f"/chain/v1/confirmations/{random.choice(stage.chain.slots).number}", b"{}"
            path, body = random.choice([("/chain/v1/events?topics=verdict,vote", None), confirmation])
            world.spawn(break_off(node.ip, path, body, node.token(), after_s))
            world.note("hung up", member=gateway.name, path="get or proof")
            world.note("hung up", member=node.name, path=path)
            if random.random() < 0.1:
                world.spawn(abandon_put(stage, gateway))
            await asyncio.sleep(0.1)

    world.spawn(be_rude())
    await stage.calm(8)
    await stage.weather(slots or 10, 1, 2, 0.6, 0.2, lambda _, them: faults.restart(world, them))
    await stage.finish(300)


class Double(Client):
    """The client of a second process on a validator's key. What it hears is noted as that validator's word."""

    def note(self, kind, said, **fields):
        if kind != "confirmation":
            super().note(kind, said, member=f"node{self.member.number}", process=self.member.name, **fields)


async def start_elsewhere(world, member):
    """Stops a member, and starts its folder on another chain and under another key. Then it goes on as before."""
    text = (world.folder / f"{member.name}.toml").read_text()
    wrong = {"chain": text.replace(world.network["chain"], OTHER)}
    wrong["key"] = text.replace(f"{member.name}.key", "gateway0.key")
    with world.fault("SIGTERM, same disk", [member], restarts=True, disk="same"):
        await member.stop(signal.SIGTERM)
        for what, text in wrong.items():
            (config := world.folder / f"{member.name}-wrong.toml").write_text(text)
            command = ["timeout", "5", LARKSPURD, member.command, "--config", config]
            done = await asyncio.to_thread(subprocess.run, command, capture_output=True)
            expect(world, "O5", f"a {member.command}'s folder, with another {what}", done.returncode, 2)
        member.start()


@play
async def doubles(folder, _):
    """Standbys take over a key from a process that is dead, paused or running. Folders are tried on another chain."""
    stage = Stage(folder, 20, 16, 10)
    world, firsts = stage.world, stage.nodes[8:17]
    seconds = [Member(world, f"{it.name}-standby", "node", it.number, **it.settings) for it in firsts]
    for first, second in zip(firsts, seconds):
        second.key = first.key
        shutil.copy(world.folder / f"{first.name}.key", world.folder / f"{second.name}.key")
        second.is_standby = True
    yield stage
    await stage.begin("doubles", 16)
    await stage.calm(3)

    async def take_over(first, second, how, is_copied):
        disk = "old" if is_copied else "empty"
        with world.fault(f"a standby beside a {how} process", [first, second], restarts=True, disk=disk):
            first.send_signal({"dead": signal.SIGKILL, "paused": signal.SIGSTOP, "running": signal.SIGCONT}[how])
            if how == "dead":
                await first.stop()
            if is_copied:
                with suppress(shutil.Error):
                    shutil.copytree(first.data, second.data)
            second.start()
            Double(stage.chain, second)
            # The paused one wakes just after the standby's first verdict, while that slot is still open.
            await world.noted("verdict", world.now() + 4 * SLOT_S, process=second.name, how="event")
            first.send_signal(signal.SIGCONT)
            await asyncio.sleep(SLOT_S + 6)
            # While both run, one gets no data for a slot, so that its verdict would differ.
            await faults.cut(world, [second], SLOT_S) if how == "running" else await asyncio.sleep(SLOT_S)
            await asyncio.sleep(6)
            await second.stop(signal.SIGTERM)
            if how == "dead":
                await asyncio.sleep(SLOT_S)
                first.start()
        world.note("fault", what="gone", members=[second.name], began=world.now(), is_open=True)

    pairs = list(zip(firsts, seconds))
    for turn, into_s in enumerate((0.05, 1.5, -3)):
        slot = await stage.slot("standbys take over", seated=firsts[3 * turn : 3 * turn + 3])
        work = [take_over(*pairs.pop(0), how, turn == 1) for how in ("dead", "paused", "running")]
        await stage.together(firsts[3 * turn : 3 * turn + 3], slot.start + into_s, *work)
    for member in stage.nodes[5], stage.builders[1]:
        await stage.strike([member], start_elsewhere(world, member))
    await stage.calm(2)
    await stage.finish(400)


@play
async def upgrade(folder, slots):
    """All start on the program in $LARKSPURD_BEFORE, and are upgraded a few at a time. Then come random faults."""
    stage = Stage(folder, 20, 16, 10)
    world = stage.world
    for member in world.members.values():
        member.program = os.path.abspath(os.environ["LARKSPURD_BEFORE"])
    yield stage
    await stage.begin("upgrade", 16)
    await stage.calm(4)
    waiting = random.sample(list(world.members.values()), len(world.members))
    while batch := waiting[:2]:
        for member in batch:
            member.program = LARKSPURD
        await stage.strike(batch, faults.restart(world, batch, number=signal.SIGTERM))
        give_up, waiting = world.now() + 3 * SLOT_S, waiting[2:]
        while any(it.client.health != 200 for it in batch) and world.now() < give_up:
            await asyncio.sleep(0.2)
        for member in batch:
            expect(world, "O4b", f"an upgraded {member.command} is ready in three slots", member.client.health, 200)
        await stage.calm(1)
    await stage.weather(slots or 6, 1, 2, 0.6, 0.2)
    await stage.finish(600)


@play
async def offline(folder, _):
    """Nodes start while their link is down, and it comes up 3 s to nine slots later. The controls have only the cut."""
    stage = Stage(folder, 48, 16, 16)
    yield stage
    await stage.begin("offline", 20, 3)
    world, nodes = stage.world, iter(stage.nodes[8:])
    await stage.calm(3)
    slot = await stage.slot("links go down")

    async def go_offline(member, lasts_s, restarts):
        restart = faults.restart(world, [member], 0.5) if restarts else asyncio.sleep(0)
        await stage.together([member], slot.start + 2, faults.cut(world, [member], lasts_s), restart)
        # It has two slots, and the time until it is next asked.
        is_ready = await world.noted("health", world.now() + 2 * SLOT_S + 2, member=member.name, status=200)
        what = "two slots after " + ("a start without a link" if restarts else "a cut")
        expect(world, "O4b", what, bool(is_ready), True)

    cases = [(slots * SLOT_S + 3, restarts) for slots in (0, 2, 4, 8) for restarts in (True, True, False)]
    await asyncio.gather(*(go_offline(next(nodes), *it) for it in cases))
    await stage.calm(4)
    await stage.finish(200)
