"""A small network whose validators all sign, with a consensus client that names terms, and an EVM."""

import json
import time
from typing import Any

import by_hand
from fleet import Fleet, Member
from harness import output, wait_for
from settlement_client import Settlement
from settling import DEADLINE_MS, SLOT_MS, Operator


def slot_of(commitment: str) -> int:
    return int(commitment[8:24], 16)


class SigningFleet(Operator):
    """Four equal signers, so that each is needed, and a `gateway` that is none of them."""

    def __init__(self) -> None:
        by_hand.TIMING = f"slot_ms = {SLOT_MS}\ndeadline_ms = {DEADLINE_MS}\nnotice_ms = {SLOT_MS - DEADLINE_MS}"
        self.fleet = Fleet(size=4, gateways=0, meet_first=True)
        self.gateway, nodes = self.fleet.add_gateway("gateway"), self.fleet.nodes
        super().__init__(self.gateway.port)
        self.client = Settlement([member.api for member in (*nodes, self.gateway)], [self.gateway.api])
        self.validators = [self.candidate(node) for node in nodes]
        self.fleet.wait_until_ready([self.gateway])

    @staticmethod
    def candidate(node: Member) -> dict[str, Any]:
        key = json.loads(output("settlement", "register", "--config", f"{node.name}.toml"))
        return {**node.api.identity(), "stake": "1", "signer": key}

    def begin_term(self, is_void: bool = False, lasts_s: int = 3600) -> None:
        """Names a term that expires in `lasts_s`, and returns once its first slot has been announced."""
        chain = self.fleet.chain
        first, validators = chain.next_number + 1, self.validators
        keyless = [validator | {"signer": None} for validator in validators]
        self.client.name_term(first, int(time.time()) + lasts_s, keyless if is_void else validators)
        wait_for(f"term {len(self.client.terms) - 1} begins", lambda: chain.next_number > first)

    def has_root(self, slot: int) -> bool:
        return any(self.evm.view(self.contract, "receipt(uint64)", slot))
