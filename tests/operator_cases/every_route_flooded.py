"""One API key floods every route of the OpenAPI file, and one listed gateway floods the offer port.

Another key's puts and gets, and the consensus client's calls, are served meanwhile, and the memory stays bounded.
Waits are counted in the flood's answers and not in seconds, so that a busy host changes nothing.
"""
# Runs alone

import asyncio
import contextlib
import http.client
import multiprocessing
import os
import re
import resource
import ssl
import statistics
from collections.abc import Callable
from typing import Any

import by_hand
from fleet import Fleet
from harness import about, call, check, folder, keccak256, need, passed, wait_for
from keyed import KeyedGateway, offering_key, peak_mb, reload

need("openssl", modules=["Crypto"])
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
# On each port, and the requests that each of them keeps waiting.
CONNECTIONS, DEPTH = 1000, 128

by_hand.use_full_size()
by_hand.TIMING = "member_down_mbit = 2000"
fleet = Fleet(size=4, gateways=0, meet_first=True)
gateway = KeyedGateway(fleet, ["busy", "modest"])
(busy_key, busy_tls), (modest_key, modest_tls) = offering_key("busy"), offering_key("modest")
listed = f'builder.gateways = ["{busy_key}", "{modest_key}", "{about(gateway.port)["key"]}"]\n'
reload(fleet.builder, "builder.gateways", listed + (folder / "builder.toml").read_text())
offer_port = int(about(fleet.builder.port)["contact"]["address"].split(":")[1])
payload = os.urandom(8000)
commitment, keccak = gateway.put("modest", payload, "?namespace=ours"), f"0x00{keccak256(payload).hex()}"
VALUES = {"commitment": commitment, "id": keccak, "slot": int(commitment[8:24], 16), "namespace": "ours"}
VALUES |= {"term": 0, "part": "table", "offence": "none"}


def request(method: str, path: str, body: bytes) -> bytes:
    head = f"{method} {path} HTTP/1.1\r\nAuthorization: Bearer {gateway.keys['busy']}\r\nContent-Length: {len(body)}"
    return f"{head}\r\n\r\n".encode() + body


def every_route() -> list[bytes]:
    bodies = {"/nitro": gateway.ethereum.recovery(commitment, "recoverPayload")}
    document, requests, path = call(gateway.port, "/openapi.yaml")[1].decode(), [], ""
    for new_path, method in re.findall(r"^  (/\S*):$|^    (get|post|delete):$", document, re.MULTILINE):
        path = new_path.replace("/put/{commitment}", "/put/{id}").format(**VALUES) or path
        if method:
            requests.append(request(method.upper(), path, bodies.get(path, b"{}") if method == "post" else b""))
    check(len(requests) == document.count("operationId:") > 40, f"the document has {len(requests)} routes")
    return requests


class Flood:
    """Opens connections with the request `first`, and then keeps asking on each for one of `requests`."""

    def __init__(self, port: int, tls: ssl.SSLContext | None, first: bytes, requests: list[bytes]) -> None:
        forks = multiprocessing.get_context("fork")
        self.answers: Any = forks.RawValue("q")
        forks.Process(target=lambda: asyncio.run(self.run(port, tls, first, requests)), daemon=True).start()
        wait_for(f"port {port} is flooded", lambda: self.answers.value > CONNECTIONS)

    async def run(self, port: int, tls: ssl.SSLContext | None, first: bytes, requests: list[bytes]) -> None:
        connections = []
        for number in range(CONNECTIONS):
            reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=tls)
            writer.write(first)
            await reader.read(1 << 16)
            connections.append(self.keep_asking(reader, writer, requests[number % len(requests)]))
        await asyncio.gather(*connections)

    async def keep_asking(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, text: bytes) -> None:
        writer.write(DEPTH * text)
        with contextlib.suppress(OSError):
            while answers := await reader.read(1 << 20):
                self.answers.value += (count := answers.count(b"HTTP/1.1 "))
                writer.write(count * text)

    def check_wait(self, whose: str, ask: Callable[[], bool]) -> None:
        waits = []
        for _ in range(21):
            before = self.answers.value
            assert ask(), f"{whose} call has failed"
            waits.append(self.answers.value - before)
        wait = statistics.median(waits)
        check(wait < 2 * CONNECTIONS, f"{whose} call waits for {wait} of the flood's")


def asker(kept: http.client.HTTPConnection, line: str, token: Callable[[], str], status: int) -> Callable[[], bool]:
    def ask() -> bool:
        method, path = line.split()
        kept.request(method, path, headers={"Authorization": f"Bearer {token()}"})
        answer = kept.getresponse()
        return bool(answer.read()) and answer.status == status

    return ask


RENEWAL = f"/offers/1/0x{'00' * 32}"
offers = [request("PUT", f"/offers/1/0x{keccak256(body).hex()}", body) for body in map(os.urandom, [8] * CONNECTIONS)]
at_builder = Flood(offer_port, busy_tls, request("PUT", RENEWAL, b""), offers)
kept: http.client.HTTPConnection = http.client.HTTPSConnection("127.0.0.1", offer_port, context=modest_tls)
at_builder.check_wait("another gateway's", asker(kept, f"PUT {RENEWAL}", str, 404))

at_gateway = Flood(gateway.port, None, request("GET", "/get/malformed", b""), every_route())
kept = http.client.HTTPConnection("127.0.0.1", gateway.port)
at_gateway.check_wait("the consensus client's", asker(kept, "GET /chain/v1/status", gateway.api.token, 200))
listing = "GET /v1/namespaces/ours/slots/{slot}".format(**VALUES)
at_gateway.check_wait("another key's", asker(kept, listing, lambda: gateway.keys["modest"], 200))
later = gateway.put("modest", b"during the flood")
check(gateway.call("modest", f"/get/{later}") == (200, b"during the flood"), "that key puts and gets")
for member in gateway, fleet.builder:
    check(peak_mb(member) <= 500, f"{member.name} has had at most {peak_mb(member)} MB")
passed()
