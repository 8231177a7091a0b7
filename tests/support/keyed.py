"""A gateway with API keys and Nitro's route, a stand-in for its Ethereum node, and clients that misbehave."""

import json
import os
import signal
import socket
import ssl
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import by_hand
from fleet import Fleet, Member
from harness import call, folder, keccak256, output, wait_for

BLOCK = "0x" + "22" * 32


class Ethereum(ThreadingHTTPServer):
    """Says that every batch is valid, and that the settlement contract has a live term and no roots."""

    request_queue_size = 1024

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), _EthereumCall)
        url = f"http://127.0.0.1:{self.server_port}"
        self.setting = f'gateway.nitro = {{ ethereum = "{url}", bridge = "0x{"11" * 20}" }}'
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: object) -> None:
        """A gateway hangs up when its own caller has."""

    def result(self, method: str, parameters: list[Any]) -> object:
        if method != "eth_call":
            return {"hash": BLOCK, "parentHash": BLOCK, "number": "0x1", "timestamp": hex(int(time.time()))}
        # Every other function gives an address, or the verdict "valid".
        answers = {b"newestTerm()": (1 << 40).to_bytes(128), b"receipt(uint64)": bytes(64)}
        by_selector = {keccak256(function)[:4].hex(): answer for function, answer in answers.items()}
        return "0x" + by_selector.get(parameters[0]["data"][2:10], (1).to_bytes(32)).hex()

    def recovery(self, commitment: str, method: str) -> bytes:
        """A call of `method` for the payload with this `commitment`."""
        listing, anchor = bytes.fromhex(commitment[8:]) + bytes(32), b"\x33" * 32
        message = bytes(40) + b"\x01L\x01" + anchor + listing + bytes(2)
        return nitro_call(method, "0x1", BLOCK, "0x" + message.hex())


class _EthereumCall(BaseHTTPRequestHandler):
    server: Ethereum

    def do_POST(self) -> None:
        asked = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        answer = {"jsonrpc": "2.0", "id": asked["id"], "result": self.server.result(asked["method"], asked["params"])}
        self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + json.dumps(answer).encode())


def nitro_call(method: str, *parameters: str) -> bytes:
    return json.dumps({"jsonrpc": "2.0", "id": 1, "method": f"daprovider_{method}", "params": parameters}).encode()


def reload(member: Member, setting: str, config: str) -> None:
    """Gives `member` a new configuration, and waits until it has taken up `setting`, or refused to."""

    def reloads() -> int:
        return sum(line.get("key") == setting for line in member.log())

    before = reloads()
    (folder / f"{member.name}.toml").write_text(config)
    member.process.send_signal(signal.SIGHUP)
    wait_for(f"`{setting}` is read again", lambda: reloads() > before)


def peak_mb(member: Member) -> int:
    """The most memory that `member` has had resident."""
    lines = Path(f"/proc/{member.process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM:")) * 1024 // 10**6


class KeyedGateway(Member):
    """A ready gateway that is no validator, with an API key for each of `clients`."""

    def __init__(self, fleet: Fleet, clients: list[str]) -> None:
        nodes, archive = [node.port for node in fleet.nodes[:2]], 'location = "keyed.archive"\neverything = true'
        super().__init__("keyed", by_hand.configure_gateway("keyed", len(fleet.nodes), nodes, archive), "gateway")
        config, self.ethereum = folder / "keyed.toml", Ethereum()
        self.keys = {client: os.urandom(32).hex() for client in clients}
        for client, key in self.keys.items():
            (folder / f"{client}.hex").write_text(key)
        self._rest = f"{self.ethereum.setting}\nlog.json = true\n{config.read_text()}"
        config.write_text(self.config_for(clients))
        output("begin-ledger", "--config", config, "--first-slot", 0)
        self.start()
        fleet.chain.add(self.api)
        fleet.wait_until_ready([self])

    def config_for(self, clients: list[str]) -> str:
        entries = ", ".join(f'{{ name = "{client}", key_file = "{client}.hex" }}' for client in clients)
        return f"gateway.clients = [{entries}]\n{self._rest}"

    def call(self, client: str, path: str, body: bytes | None = None) -> tuple[int, bytes]:
        status, answer = call(self.port, path, body, {"Authorization": f"Bearer {self.keys[client]}"})
        return status, answer

    def put(self, client: str, payload: bytes, query: str = "") -> str:
        """Has `payload` confirmed, trying again if told to. Gives its commitment."""

        def confirmed() -> str:
            status, body = self.call(client, f"/put{query}", payload)
            return "0x" + body.hex() if status == 200 else ""

        return str(wait_for(f"a payload of {len(payload)} bytes is confirmed", confirmed))

    def open(self, client: str, path: str, headers: str = "") -> tuple[int, socket.socket]:
        """Asks for `path`, and gives the answer's status and the connection, of which only the head has been read."""
        connection, head = socket.create_connection(("127.0.0.1", self.port), timeout=120), b""
        request = f"GET {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {self.keys[client]}\r\n"
        connection.sendall(f"{request}{headers}\r\n".encode())
        while not head.endswith(b"\r\n\r\n") and (byte := connection.recv(1)):
            head += byte
        return int(head[9:12]), connection


def offering_key(name: str) -> tuple[str, ssl.SSLContext]:
    """A new gateway's public key, and the TLS with which its holder calls an offer port."""
    key, certificate = folder / f"{name}.pem", folder / f"{name}.crt"
    request = f"openssl req -x509 -newkey ed25519 -nodes -subj /CN={name} -keyout {key.name} -out {certificate.name}"
    subprocess.run(request.split(), cwd=folder, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(certificate, key)
    public = subprocess.check_output(["openssl", "pkey", "-in", key, "-pubout", "-outform", "DER"])
    return "0x" + public[-32:].hex(), context
