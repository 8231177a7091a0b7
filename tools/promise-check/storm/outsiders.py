"""Those who are no validators: the light client, strangers at a TCP port, and nodes that lie to a gateway."""

import asyncio
import copy
import json
import os
import random
import shutil
import subprocess
from pathlib import Path

import faults
from consensus import SLOT_S
from load import run
from record import place_of, sha256
from stage import Stage, play
from terms import expect
from world import HTTP, LINK, Member, call

CLIENT, LIAR, NOBODY = Path(__file__).resolve().parents[3] / "clients/typescript", "127.2.0.2", "127.2.0.3"


class LightClient:
    def __init__(self, stage):
        self.stage, self.world, self.script = stage, stage.world, stage.world.folder / "light.mjs"
        options = ["--bundle", "--platform=node", "--format=esm", "--log-level=error", f"--outfile={self.script}"]
        subprocess.run([CLIENT / "node_modules/.bin/esbuild", CLIENT / "src/cli.ts", *options], check=True)

    async def run(self, *arguments):
        command = map(str, ["node", self.script, *arguments])
        return await asyncio.to_thread(subprocess.run, list(command), capture_output=True)

    async def read(self, slot):
        """Samples a slot, and reads one of its payloads."""
        world, node = self.world, ["--node", f"http://{self.stage.nodes[0].ip}:{HTTP}", "--timeout", 10]
        await world.until(slot.start + 6)
        done = await self.run("sample", slot.number, *node)
        expect(world, "L1b", f"sample: {slot.label}", done.returncode, 1 if slot.is_withheld else 0)
        places = {it: place_of(it) for _, it in self.stage.load.confirmed}
        for commitment in [it for it, place in places.items() if place and place["slot"] == slot.number][:1]:
            began, done = world.now(), await self.run("get", "0x" + commitment, *node)
            answer = {"exit": done.returncode, "sha256": sha256(done.stdout), "error": repr(done.stderr[-200:])}
            world.note("light get", began=began, slot=slot.number, commitment=commitment, **answer)
            other = commitment[:-2] + f"{int(commitment[-2:], 16) ^ 1:02x}"
            expect(world, "L1b", "get of another digest", (await self.run("get", "0x" + other, *node)).returncode, 1)
            expect(world, "L1b", "get of no commitment", (await self.run("get", "0xzz", *node)).returncode, 2)

    async def compare(self, gateway, commitment, count):
        """Both checkers take a true proof, and refuse it with any one value changed."""
        world, load = self.world, self.stage.load
        proof = json.loads((await call(gateway.ip, f"/proof/0x{commitment}", None, world.keys["reader"]))[1])
        file, validators = world.folder / "compared.json", world.folder / "compared-validators.json"
        validators.write_text(json.dumps(self.stage.chain.set_of(int(proof["slot"]))))
        options = [file, "--validators", validators, "--commitment", "0x" + commitment, *load.trusted(proof)]
        for what, changed in [("nothing", proof), *(change(proof) for _ in range(count))]:
            file.write_text(json.dumps(changed))
            passes = [not it.returncode for it in (await run("verify", *options), await self.run("verify", *options))]
            expect(world, "L2", f"changed: {what}", passes[0] == passes[1], True)
            if json.dumps(changed) != json.dumps(proof):
                expect(world, "G9b", f"changed: {what}", any(passes), False)
            else:
                expect(world, "G9b", "a true proof", all(passes), True)


def change(proof):
    """A copy in which one value is of another type or another value, and which that is."""
    path, parent = [], (changed := copy.deepcopy(proof))
    while True:
        path.append(key := random.choice(list(parent) if isinstance(parent, dict) else range(len(parent))))
        if not (isinstance(value := parent[key], dict | list) and value and random.random() < 0.7):
            break
        parent = value
    choices = {"null": None, "in a list": [value]}
    if isinstance(value, dict):
        choices |= {"as a list": list(value.values()), "a field more": value | {"colour": 1}}
    elif isinstance(value, list):
        choices |= {"one twice": value + value[-1:], "emptied": []}
    elif isinstance(value, int):
        choices |= {"doubled": 2 * value, "as text": str(value)}
    elif value.isdigit():
        choices |= {"plus one": str(int(value) + 1), "negative": f"-{value}", "as a number": int(value)}
        choices |= {"wrapped": str(int(value) + 2**32), "with a plus": f"+{value}"}
    elif value:
        at = len(value) // 2
        choices |= {"a digit": value[:at] + "01"[value[at] == "0"] + value[at + 1 :], "shorter": value[:-4]}
    how, parent[key] = random.choice(list(choices.items()))
    return f"{'.'.join(it for it in path if isinstance(it, str))} {how}", changed


async def lie_about_peers(stage):
    """Serves as a node in `gateway.nodes`. Its lists are wrong, endless or never come."""

    async def answer(reader, writer):
        await reader.read(4096)
        wrong = [{"validator": str(it.number), "address": f"{NOBODY}:{LINK + it.number}"} for it in stage.nodes]
        mixed = [it | {"address": random.choice(stage.nodes).about()["link"]} for it in wrong]
        body = random.choice([json.dumps(wrong), json.dumps(mixed), json.dumps(wrong * 200), "[]", "[{", None])
        stage.world.note("false list", length=body and len(body))
        writer.write(b"HTTP/1.0 200 OK\r\n\r\n" + (body or "").encode())
        await asyncio.sleep(0 if body else 60)
        writer.close()

    stage.liar = await asyncio.start_server(answer, LIAR, HTTP)


async def crowd(world, member, path, token):
    """Strangers open more connections than a port keeps, beside one that has shown its key."""
    reader, writer = await asyncio.open_connection(member.ip, HTTP)

    async def ask():
        writer.write(f"GET {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token()}\r\n\r\n".encode())
        head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
        await reader.readexactly(int(head.split("content-length: ")[1].split()[0]))
        return int(head[9:12])

    async def open_strangers(count):
        for index in range(count):
            source = f"127.3.{index % 8}.{random.randrange(1, 250)}" if index % 2 else "127.0.0.1"
            _, stranger = await asyncio.open_connection(member.ip, HTTP, local_addr=(source, 0))
            stranger.write(random.choice([b"", b"GET /", b"POST /put HTTP/1.1\r\nContent-Length: 9999\r\n\r\nx"]))
            strangers.append(stranger)

    strangers = []
    assert await ask() == 200
    with world.fault("strangers", [member]):
        for _ in range(12):
            await open_strangers(300)
            try:
                status = await asyncio.wait_for(ask(), 2)
            except (TimeoutError, OSError, EOFError) as error:
                status = repr(error)
            expect(world, "S4", f"{member.command}, beside strangers", status, 200)
        for link in [writer, *strangers]:
            link.close()


async def change_version(stage):
    """Two slots have a version that nobody has."""
    world, chain, members = stage.world, stage.chain, list(stage.world.members.values())
    first = (await chain.upcoming()).number + 2
    chain.name_set(first, stage.nodes, version="200")
    chain.name_set(first + 2, stage.nodes)
    await stage.calm(2)
    for member in members:
        said = json.loads((await call(member.ip, "/health"))[1])
        expect(world, "O6b", f"{member.command} warns", said.get("upgrade_by_slot"), str(first))
    with world.fault("unknown version", members):
        for _ in range(2):
            slot = await stage.slot("unknown version")
        await world.until(slot.start + 1)
        earlier = [it for it in chain.slots if it.header()][-1]
        await asyncio.gather(*(stage.load.audit(it, earlier, "other version") for it in stage.nodes))
        await world.until(slot.start + 5)
    await stage.calm(3)


@play
async def outsiders(folder, _):
    """Gateways have liars and dead nodes in their lists, strangers crowd the ports, and the version changes."""
    stage = Stage(folder, 20, 16, 10)
    world, light, members = stage.world, LightClient(stage), stage.world.members
    for name, ips in ("gateway0", [LIAR, stage.nodes[0].ip]), ("gateway1", [NOBODY, stage.nodes[1].ip, LIAR]):
        members[name].settings["gateway.nodes"] = [f"http://{it}:{HTTP}" for it in ips]
    yield stage
    await lie_about_peers(stage)
    await stage.begin("outsiders", 16)
    await stage.calm(3)
    await light.read(await stage.slot("calm"))
    commitment, gateway = stage.load.confirmed[0][1], members["gateway3"]
    await crowd(world, stage.nodes[7], "/chain/v1/status", stage.nodes[7].token)
    await crowd(world, gateway, f"/get/0x{commitment}", lambda: world.keys["reader"])
    for _, commitment in random.sample([it for it in stage.load.confirmed if place_of(it[1])], 4):
        await light.compare(gateway, commitment, 50)
    await change_version(stage)
    await stage.finish(300)


@play
async def turncoat(folder, _):
    """A node in `gateway.nodes` tells the truth, and then lies. One gateway lists it first, and the control last."""
    stage = Stage(folder, 20, 16, 10)
    world, ports = stage.world, [LINK]
    # A gateway keeps what it has once read, so these are asked only after the turn.
    gateways = [Member(world, it, "gateway", None, it) for it in ("misled", "control")]
    for gateway, ips in zip(gateways, [(LIAR, stage.nodes[0].ip), (stage.nodes[0].ip, LIAR)]):
        gateway.is_loaded = False
        gateway.settings["gateway.nodes"] = [f"http://{it}:{HTTP}" for it in ips]

    async def answer(reader, writer):
        await reader.read(4096)
        world.note("list", is_false=ports[-1] != LINK)
        peers = [{"validator": str(it.number), "address": f"{it.ip}:{ports[-1]}"} for it in stage.nodes]
        writer.write(b"HTTP/1.0 200 OK\r\n\r\n" + json.dumps(peers).encode())
        writer.close()

    yield stage
    stage.liar = await asyncio.start_server(answer, LIAR, HTTP)
    await stage.begin("turncoat", 16)
    await stage.calm(4)
    ports.append(LINK + 2)
    await world.noted("list", world.now() + 70, is_false=True)
    for _, commitment in random.sample(stage.load.confirmed, 40):
        await asyncio.sleep(1)
        for gateway in gateways:
            world.spawn(stage.load.get(gateway, commitment, "after the turn"))
    await stage.calm(2)
    await stage.finish(100)


@play
async def forgetting(folder, _):
    """Custody lasts two minutes. Archives go back or are damaged, and nobody asks them until the custodians forget."""
    stage = Stage(folder, 20, 16, 10, custody_s=10 * SLOT_S)
    world, kinds = stage.world, ["intact", "damaged", "rolled-back", "rolled-back-running"]
    gateways = [Member(world, it, "gateway", None, it) for it in kinds]
    for gateway in gateways:
        gateway.is_loaded = False
    yield stage
    await stage.begin("forgetting", 16)
    await stage.calm(2)

    async def forget(gateway):
        archive, backup = gateway.archive_folder, world.folder / f"{gateway.name}.backup"
        await stage.load.put("reader", gateway, os.urandom(100), False)
        await world.until(stage.chain.next.start - 3)
        shutil.copytree(archive, backup)
        for _ in range(2):
            await asyncio.gather(*(stage.load.put("reader", gateway, os.urandom(300), False) for _ in range(4)))
        if gateway.name == "damaged":
            with world.fault("archive damaged", [gateway]):
                for path in [it for it in archive.glob("blobs/*/*") if it.is_file()]:
                    path.write_bytes(path.read_bytes()[:-1])
        elif gateway.name != "intact":
            with world.fault("archive replaced", [gateway]):
                archive.rename(world.folder / f"{gateway.name}.lost")
                shutil.copytree(backup, archive, dirs_exist_ok=True)
                if gateway.name == "rolled-back":
                    await faults.restart(world, [gateway])
        await asyncio.sleep(stage.custody_s + 5 * SLOT_S)
        for commitment in stage.load.confirmed_by[gateway.name]:
            await stage.load.get(gateway, commitment, "forgotten")

    await asyncio.gather(*map(forget, gateways))
    await stage.finish(200)
