"""What the stories of tests/settlement share: a rollup's operator, with a gateway and an EVM."""

import json
import os
from typing import Any

from evm import Evm, calldata, refusal, word
from harness import call, folder, output, run, wait_for

SLOT_MS, DEADLINE_MS = 4000, 2500
# The keys of two accounts that anvil funds.
ACCOUNTS = [
    "59c6995e998f97a5a0044966f0945389dc9e86dae88c7a8412f4603b6b78690d",
    "5de4111afa1a4b94908f83103eb1f1706367c2e68ca870fc3fb9a804cdab365a",
]


class Operator:
    def __init__(self, port: int) -> None:
        self.port, self.evm, self.contract = port, Evm(), ""
        for number, key in enumerate(ACCOUNTS):
            (folder / f"account{number}.key").touch(0o600)
            (folder / f"account{number}.key").write_text(key)

    def ends(self, account: int = 0) -> list[str]:
        node, ethereum = (f"http://127.0.0.1:{port}" for port in (self.port, self.evm.port))
        return ["--node", node, "--ethereum", ethereum, "--account", f"account{account}.key"]

    def status(self, path: str) -> int:
        return call(self.port, f"/v1/settlement/{path}")[0]

    def served(self, path: str) -> Any:
        """Waits for the gateway's answer."""

        def answer() -> Any:
            status, body = call(self.port, f"/v1/settlement/{path}")
            return status == 200 and json.loads(body)

        return wait_for(f"the gateway serves {path[:30]}", answer)

    def put(self, payload: bytes = b"") -> str:
        payload = payload or os.urandom(3000)

        def confirmed() -> Any:
            status, body = call(self.port, "/put", payload)
            return status == 200 and f"0x{body.hex()}"

        return wait_for("a put is confirmed", confirmed)

    def deploy(self, *options: object) -> None:
        self.contract = output("settlement", "deploy", *options, *self.ends())

    def relay(self, *arguments: object) -> Any:
        return run("settlement", "relay", *arguments, "--contract", self.contract, *self.ends())

    def verifies(self, proof: dict[str, str]) -> bool:
        return self.evm.view(self.contract, "verifyPayload(bytes32,bytes)", proof["digest"], proof["proof"]) == word(1)

    def refusal_of(self, certificate: str, contract: str = "") -> Any:
        submit = {"to": contract or self.contract, "data": calldata("submit(bytes)", certificate)}
        return refusal(self.evm.ask("eth_call", submit, "latest"))

    def newest_term(self) -> int:
        return int.from_bytes(self.evm.view(self.contract, "newestTerm()")[32:64])
