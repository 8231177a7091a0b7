"""Reads that fail, an archive in S3 that fails, and a chain that takes minutes to decide."""

import asyncio
import errno
import http.client
import itertools
import os
import random
import re
import subprocess
from contextlib import suppress

import faults
from consensus import SLOT_S
from stage import Stage, play
from terms import expect

STORE, SERVER_PORT, RELAY_PORT, BUCKET = "127.0.0.1", 9000, 9001, "archive"
SIGNED = "AWS4-HMAC-SHA256 Credential=test/20250101/us-east-1/s3/aws4_request, SignedHeaders=host, Signature=0"
SLOW_DOWN = b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"


class Store:
    """PyPI's moto, behind a relay that fails."""

    def __init__(self, world, gateways):
        self.world, self.gateways, self.failing = world, gateways, []
        self.ways = itertools.cycle(["is down", "hangs", "refuses some calls", "loses answers"])
        command = ["setpriv", "--pdeathsig=KILL", "moto_server", "-H", STORE, "-p", str(SERVER_PORT)]
        subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        os.environ.update(AWS_ENDPOINT=f"http://{STORE}:{RELAY_PORT}", AWS_ALLOW_HTTP="true", NO_PROXY=STORE)
        os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
        for gateway in gateways:
            gateway.settings["archive.location"] = f"s3://{BUCKET}/larkspur"

    async def start(self):
        self.relay = await asyncio.start_server(self.carry, STORE, RELAY_PORT)
        for _ in range(120):
            with suppress(OSError):
                return self.request("PUT", "")
            await asyncio.sleep(0.5)
        raise TimeoutError("moto has not started")

    def request(self, method, key, body=None):
        connection = http.client.HTTPConnection(STORE, SERVER_PORT, timeout=60)
        headers = {"Authorization": SIGNED, "Content-Type": "application/octet-stream"}
        connection.request(method, f"/{BUCKET}/{key}", body, headers)
        return connection.getresponse().read()

    async def carry(self, reader, writer):
        async def pipe(source, sink, is_answer):
            with suppress(OSError):
                while (data := await source.read(65536)) and "is down" not in self.failing:
                    while "hangs" in self.failing:
                        await asyncio.sleep(0.1)
                    if not is_answer and "refuses some calls" in self.failing and random.random() < 0.3:
                        writer.write(SLOW_DOWN)
                        break
                    # What was put is then stored, and the gateway does not know it.
                    if is_answer and "loses answers" in self.failing and random.random() < 0.5:
                        break
                    sink.write(data)
            source is reader or writer.close()
            far_writer.close()

        far_reader, far_writer = await asyncio.open_connection(STORE, SERVER_PORT)
        await asyncio.gather(pipe(reader, far_writer, False), pipe(far_reader, writer, True))

    async def fail(self):
        how = next(self.ways)
        with self.world.fault(f"store {how}", self.gateways):
            self.failing.append(how)
            if how == "is down":
                self.relay.close()
            await asyncio.sleep(faults.span(20, 60) if how == "is down" else faults.span(3, 40))
            self.failing.remove(how)
            if "is down" not in self.failing and not self.relay.is_serving():
                self.relay = await asyncio.start_server(self.carry, STORE, RELAY_PORT)

    async def damage(self):
        def work():
            keys = re.findall(r"<Key>(.*?)</Key>", self.request("GET", "?list-type=2").decode())
            for key in random.sample(keys, len(keys) // 10):
                half = (content := self.request("GET", key))[: len(content) // 2]
                self.request(*random.choice([("DELETE", key), ("PUT", key, half)]))

        with self.world.fault("archive damaged", self.gateways):
            await asyncio.to_thread(work)


async def fail_reads(world, members, lasts_s):
    with world.fault("failing reads", members):
        for member in members:
            member.set_reads(errno.EIO)
        await asyncio.sleep(lasts_s)
        for member in members:
            member.set_reads(0)


@play
async def stores(folder, slots):
    """Two gateways share an archive in S3, which fails in four ways. Reads fail at nodes and at the other gateways."""
    stage = Stage(folder, 20, 16, 10)
    store = Store(stage.world, stage.gateways[1:3])
    yield stage
    await store.start()
    await stage.begin("stores", 16, 1.5)
    await stage.calm(3)

    async def fault(world, members):
        if members[0] in store.gateways:
            restarts = [faults.restart(world, members)] if random.random() < 0.3 else []
            await asyncio.gather(random.choice([store.fail] * 4 + [store.damage])(), *restarts)
        elif members[0].command == "builder":
            await faults.restart(world, members)
        else:
            await fail_reads(world, members, faults.span(2, 60))

    await stage.weather(slots or 28, 1, 3, 0.7, 0.1, fault)
    await stage.calm(2)
    await stage.finish(400)


@play
async def finality(folder, slots):
    """The chain decides eight slots at once, one to two and a half minutes late. Some rollups repeat their puts."""
    stage = Stage(folder, 20, 16, 10)
    yield stage
    await stage.begin("finality", 16, 2)
    world, load = stage.world, stage.load
    await stage.calm(2)

    async def insist(gateway):
        payload, give_up = random.randbytes(300), world.now() + 30 * SLOT_S
        while (status := await load.put("reader", gateway, payload, False)) != 200 and world.now() < give_up:
            await asyncio.sleep(1)
        expect(world, "G8b", "a put that is repeated until the chain has decided", status, 200)

    insisting = []
    for turn in range(slots or 24):
        slot = await stage.slot("slow finality", delay_s=(12 - turn % 8) * SLOT_S, is_rejected=turn % 7 == 3)
        insisting += [world.spawn(insist(it)) for it in stage.gateways]
        for members in stage.idle(stage.nodes[2:], 2), stage.idle(stage.gateways, turn % 3 == 0):
            if members:
                stage.strike(members, faults.any_fault(world, members), slot.start + random.uniform(-8, 4))
    await asyncio.gather(*insisting)
    await stage.calm(3)
    await stage.finish(400)
