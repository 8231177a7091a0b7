"""A Nitro chain on a real EVM: stand-ins for its contracts, and the batches that are posted to them."""

import functools
import json
import subprocess
from pathlib import Path
from typing import NamedTuple

from evm import Evm, Json, calldata, encode, word

HERE = Path(__file__).parent
PATH_TO_VALIDATOR = "rollup challengeManager oneStepProofEntry proverHostIo customDAValidator"


class Batch(NamedTuple):
    number: int
    block: str
    message: str

    @property
    def certificate(self) -> str:
        return f"0x{self.message[82:]}"


@functools.cache
def bridge_code() -> str:
    """The data of the transaction that makes a chain, whose address is then its bridge's."""
    sources = {"chain": {"content": (HERE / "NitroChain.sol").read_text()}}
    settings = {"outputSelection": {"chain": {"Bridge": ["evm.bytecode.object"]}}}
    request = json.dumps({"language": "Solidity", "sources": sources, "settings": settings})
    compiler = HERE / "../../contracts/node_modules/.bin/solcjs"
    text = subprocess.check_output([compiler, "--standard-json"], input=request, text=True)
    return "0x" + str(json.loads(text[text.index("{") :])["contracts"]["chain"]["Bridge"]["evm"]["bytecode"]["object"])


def released_code(release: str, first_term: str) -> str:
    """The data of the transaction with which that `release` made a settlement contract."""
    return f"0x{(HERE / f'settlement-of-{release}.hex').read_text().strip()}{encode(['bytes'], [first_term])}"


def validator_code(bridge: str, earlier: list[tuple[str, int]]) -> str:
    numbers = [int(bridge, 16), 64, len(earlier), *(part for at, end in earlier for part in (int(at, 16), end))]
    code = Path("crates/settlement/src/NitroValidator.hex").read_text().strip()
    return f"0x{code}{b''.join(map(word, numbers)).hex()}"


def naming(validator: str) -> str:
    """The call of the bridge that gives the prover this contract."""
    return calldata("name(address)", int(validator, 16))


def posting(certificate: str) -> str:
    return calldata("post(bytes)", certificate)


def batch_in(log: Json) -> Batch:
    data = bytes.fromhex(log["data"][2:])
    return Batch(int(log["topics"][0], 16), log["blockHash"], f"0x{data[64:][: int.from_bytes(data[32:64])].hex()}")


def framed(certificate: str, proof: str) -> str:
    """What Nitro's prover gives the contract."""
    return f"0x{len(certificate) // 2 - 1:016x}{certificate[2:]}{proof[2:]}"


def provers_contract(evm: Evm, bridge: str) -> str:
    address = bridge
    for getter in PATH_TO_VALIDATOR.split():
        address = f"0x{evm.view(address, f'{getter}()')[12:].hex()}"
    return address


def prover_takes(evm: Evm, bridge: str, certificate: str) -> bool:
    """Whether a dispute would find `certificate` valid now. A prover that names no contract finds nothing so."""
    return evm.view(provers_contract(evm, bridge), "validateCertificate(bytes)", framed(certificate, "0x01")) == word(1)


class NitroChain:
    """A chain on an `evm` that mines each transaction at once. The EVM's first account owns it."""

    def __init__(self, evm: Evm) -> None:
        self.evm, self.bridge = evm, evm.transact(None, bridge_code())["contractAddress"]

    def name(self, validator: str) -> None:
        self.evm.transact(self.bridge, naming(validator))

    def post(self, certificate: str) -> Batch:
        sender = self.evm.rpc("eth_accounts")[0]
        transaction = {"from": sender, "to": self.bridge, "data": posting(certificate), "gas": hex(15_000_000)}
        return batch_in(self.evm.rpc("eth_sendTransactionSync", transaction)["logs"][0])

    def adopt(self, settlement: str) -> None:
        """Gives the prover a validator contract that lists only `settlement`."""
        self.name(settlement)
        self.name(self.evm.transact(None, validator_code(self.bridge, []))["contractAddress"])
