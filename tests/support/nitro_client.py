"""Calls a gateway as Nitro's client does, and plays the fixtures in nitro-calls.json."""

import json
import re
import time
from pathlib import Path
from typing import Any

from chain_client import Node
from harness import call, check, keccak256
from nitro_chain import Batch

Json = dict[str, Any]

FIXTURES = json.loads(Path(__file__).with_name("nitro-calls.json").read_text())
# What Nitro looks for anywhere in an error.
INVALID = "certificate validation failed"
FALLBACK = "DA provider requests fallback to next writer"
TOO_LARGE = "message too large for current DA backend"
NO_BLOCK = f"0x{0:064x}"


def phrases_in(text: str) -> list[str]:
    return [phrase for phrase in (INVALID, FALLBACK, TOO_LARGE) if phrase in text]


def stream_check(method: str, parameters: list[str]) -> str:
    """The hash that ends each call of a stream: of its chunk, and then of its numbers."""
    chunk = bytes.fromhex(parameters.pop()[2:]) if method == "sendChunk" else b""
    return f"0x{keccak256(chunk + b''.join(int(number, 16).to_bytes(8) for number in parameters)).hex()}"


class Nitro:
    """A client of the gateway at `port`, whose JWT secret is `key`."""

    def __init__(self, port: int, key: bytes) -> None:
        self.port, self.key = port, key

    def headers(self) -> dict[str, str]:
        return {"Authorization": f"Bearer {Node('http://127.0.0.1', self.key).token()}"}

    def ask(self, method: str, *parameters: object) -> Json:
        fields = {"jsonrpc": "2.0", "id": 7, "method": f"daprovider_{method}"}
        request = json.dumps(fields | {"params": parameters} if parameters else fields)
        return json.loads(call(self.port, "/nitro", request, self.headers())[1])

    def read(self, batch: Batch) -> str:
        """What Nitro makes of a batch: its payload in base64, "invalid" or "not now"."""
        answer = self.ask("recoverPayload", hex(batch.number), batch.block, batch.message)
        return answer["result"]["Payload"] if "result" in answer else "invalid" if INVALID in str(answer) else "not now"

    def play(self, part: str, values: dict[str, str]) -> dict[str, str]:
        """Plays a part of the fixtures with these `values`, and returns them with those that it has found."""
        values = values | {"$ZERO": NO_BLOCK, "$NOW": hex(int(time.time()))}

        def filled(template: object) -> Any:
            return json.loads(re.sub(r"\$\w+", lambda name: values.get(name[0], name[0]), json.dumps(template)))

        for fixture in FIXTURES[part]:
            method, parameters = fixture["method"], filled(fixture.get("params", []))
            if parameters[-1:] == ["$CHECK"]:
                parameters[-1] = stream_check(method, parameters[:-1])
            answer = self.ask(method, *parameters)
            if "error" in fixture:
                (code, text), error = fixture["error"], answer.get("error", {})
                said = error.get("message", "")
                holds = error.get("code") == code and text in said and phrases_in(said) == phrases_in(text)
            else:
                for field, name in (filled(fixture["result"]) or {}).items():
                    if str(name).startswith("$") and "result" in answer:
                        values[name] = answer["result"][field]
                holds = answer == {"jsonrpc": "2.0", "id": 7, "result": filled(fixture["result"])}
            check(holds, f"{part}: {method}: {str(answer.get('error') or answer)[:150]}")
        return values
