"""A consensus client's part in settlement, beside chain_client.py: it names terms, and carries shares.

A real client does this for its own node, and gossips the shares. See docs/chain.md.
"""

import contextlib
import os
import threading
import time
from typing import Any

from chain_client import RETRY_S, UNREACHABLE, Node, Refused

SHARES_IN_A_CALL = 1024
# An hour of slots with 400 signers each.
UNKNOWN_KEPT = 120_000


class Settlement:
    """Tells all `nodes` of each term, and brings every share to those of them that are `gateways`."""

    def __init__(self, nodes: list[Node], gateways: list[Node]) -> None:
        self.nodes = nodes
        self.terms: list[dict[str, Any]] = []
        self.shares: list[str] = []
        for node in nodes:
            threading.Thread(target=self.keep_told, args=[node, node in gateways], daemon=True).start()

    def name_term(self, first_slot: int, expiry_unix_s: int, validators: list[dict[str, Any]]) -> Any:
        """Gives the next term's ID and signers. One that could make no certificate is void, and has neither."""
        term = {
            "term": str(len(self.terms)),
            "first_slot": str(first_slot),
            "expiry_unix_s": str(expiry_unix_s),
            "randomness": "0x" + os.urandom(32).hex(),
            "validators": validators,
        }
        drawn = self.nodes[0].call("/chain/v1/terms", term)
        self.terms.append(term)
        return drawn

    def keep_told(self, node: Node, collects: bool) -> None:
        while True:
            with contextlib.suppress(Refused, *UNREACHABLE):
                self.serve_one_life(node, collects)
            time.sleep(RETRY_S)

    def serve_one_life(self, node: Node, collects: bool) -> None:
        """Ends when the node has restarted, since it then needs everything again."""
        life, named, brought, place = node.call("/chain/v1/status")["life"], 0, 0, "0"
        unknown: list[str] = []
        while (status := node.call("/chain/v1/status"))["joined"] and status["life"] == life:
            new = self.shares[brought : brought + SHARES_IN_A_CALL]
            for term in self.terms[named:]:
                node.call("/chain/v1/terms", term)
                named += 1
            # A gateway that has not heard of a share's term or slot yet must be given it again.
            again = unknown[: SHARES_IN_A_CALL - len(new)]
            if collects and (shares := new + again):
                results = zip(shares, node.call("/chain/v1/shares", {"shares": shares})["results"], strict=True)
                unknown = unknown[len(again) :] + [share for share, result in results if result == "unknown"]
                del unknown[:-UNKNOWN_KEPT]
                brought += len(new)
            own = node.call(f"/chain/v1/shares?from={place}&wait_ms=300")
            self.shares += own["shares"]
            place = own["next"]
