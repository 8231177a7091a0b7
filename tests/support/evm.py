"""A real EVM on loopback, with the settlement contract. Its user must `need` anvil and the module "Crypto"."""

import json
import sys
from pathlib import Path
from typing import Any

from harness import call, free_port, keccak256, spawn, wait_for

Json = dict[str, Any]

REASONS = "malformed unknown_term expired out_of_term not_successor taken wrong_root no_quorum wrong_signature"


def word(number: int) -> bytes:
    return number.to_bytes(32)


def encode(types: list[str], values: list[Any]) -> str:
    """The ABI's encoding of arguments, in hex. Each value is a number, or bytes in hex."""
    head = tail = b""
    for kind, value in zip(types, values, strict=True):
        data = word(value) if isinstance(value, int) else bytes.fromhex(value[2:])
        if kind == "bytes":
            head += word(32 * len(types) + len(tail))
            tail += word(len(data)) + data + bytes(-len(data) % 32)
        else:
            head += data
    return (head + tail).hex()


def calldata(signature: str, *values: Any) -> str:
    types = signature[signature.index("(") + 1 : -1].split(",") if values else []
    return f"0x{keccak256(signature.encode())[:4].hex()}{encode(types, list(values))}"


def refusal(answer: Json) -> Any:
    """The specification's name for the error with which a call has reverted, if it has."""
    errors = {calldata(f"{reason.title().replace('_', '')}()"): reason for reason in REASONS.split()}
    return answer.get("error") and errors.get(answer["error"].get("data"), answer["error"])


def each_byte_changed(text: str) -> list[str]:
    data = bytes.fromhex(text[2:])
    return [f"0x{data[:at].hex()}{data[at] ^ 1:02x}{data[at + 1 :].hex()}" for at in range(len(data))]


class Evm:
    """An anvil with these `options`, which runs until the test ends."""

    def __init__(self, *options: str) -> None:
        self.port = free_port()
        self.process = spawn(["anvil", "--silent", "--port", str(self.port), *options])
        wait_for("the EVM answers", lambda: call(self.port, "/")[0])

    def ask(self, method: str, *parameters: object) -> Json:
        request = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters})
        return json.loads(call(self.port, "/", request, {"content-type": "application/json"})[1])

    def rpc(self, method: str, *parameters: object) -> Any:
        answer = self.ask(method, *parameters)
        return answer["result"] if "result" in answer else sys.exit(f"FAILED: {method}: {answer}")

    def transact(self, contract: str | None, data: str) -> Json:
        transaction = {"from": self.rpc("eth_accounts")[0], "to": contract, "data": data, "gas": hex(5_000_000)}
        sent = self.rpc("eth_sendTransaction", transaction)
        receipt = wait_for("the transaction is mined", lambda: self.rpc("eth_getTransactionReceipt", sent))
        return receipt if receipt["status"] == "0x1" else sys.exit(f"FAILED: a transaction was reverted: {receipt}")

    def view(self, contract: str, signature: str, *values: Any) -> bytes:
        answer = self.rpc("eth_call", {"to": contract, "data": calldata(signature, *values)}, "latest")
        return bytes.fromhex(answer[2:])

    def deploy(self, first_term: str) -> str:
        code = Path("crates/settlement/src/Settlement.hex").read_text().strip()
        return self.transact(None, f"0x{code}{encode(['bytes'], [first_term])}")["contractAddress"]
