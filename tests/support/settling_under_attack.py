"""Settlement through the chain interface, with a lying builder, forgers, and signers who fall silent."""

import json
import os
import time
from typing import Any

import by_hand
from evm import each_byte_changed
from fleet import Fleet
from harness import call, check, folder, keccak256, output, start, wait_for
from settlement_client import Settlement
from settling import DEADLINE_MS, SLOT_MS, Operator
from upsets import next_announcement, start_of

# The last 5% are those of a validator with a rogue key.
STAKES = [60, 15, 15, 5]
HOUR_S = 3600
# BLS12-381's field.
P = 0x1A0111EA397FE69A4B1BA7B6434BACD764774B84F38512BF6730D2A0F6B0F6241EABFFFEB153FFFFB9FEFFFFFFFFAAAB
# The bytes of a root's certificate before its signature: the term and the subject.
SIGNED_BYTES = 202 + 73


def unhex(text: str) -> bytes:
    return bytes.fromhex(text[2:])


def negated(point: str) -> str:
    return f"0x{int(point[2:4], 16) ^ 0x20:02x}{point[4:]}"


def uncompressed(point: bytes) -> bytes:
    """A key or a signature as the contract takes it."""
    x = [int.from_bytes(point[at : at + 48]) % 2**381 for at in range(0, len(point), 48)]
    if len(x) == 1:
        y = [pow(x[0] ** 3 + 4, (P + 1) // 4, P)]
    else:
        real, imaginary = x[1] ** 3 - 3 * x[1] * x[0] ** 2 + 4, 3 * x[1] ** 2 * x[0] - x[0] ** 3 + 4
        norm = pow(real**2 + imaginary**2, (P + 1) // 4, P)
        halves = [(real + sign * norm) * pow(2, -1, P) for sign in (1, -1)]
        root = next(pow(half, (P + 1) // 4, P) for half in halves if pow(half, P // 2, P) == 1)
        y = [imaginary * pow(2 * root, -1, P) % P, root]
    if (y[0] > P // 2) != bool(point[0] & 0x20):
        y = [P - part for part in y]
    return b"".join(part.to_bytes(48) for part in x + y)


class Story(Operator):
    def __init__(self) -> None:
        by_hand.TIMING = f"slot_ms = {SLOT_MS}\ndeadline_ms = {DEADLINE_MS}\nnotice_ms = {SLOT_MS - DEADLINE_MS}"
        self.fleet = Fleet(size=len(STAKES), meet_first=True)
        super().__init__(self.fleet.gateways[0].port)
        nodes = self.fleet.nodes
        self.client = Settlement([node.api for node in nodes], [nodes[0].api])
        self.keys = [json.loads(output("settlement", "register", "--config", f"{node.name}.toml")) for node in nodes]
        self.validators = [
            {**node.api.identity(), "stake": str(stake), "signer": key}
            for node, stake, key in zip(nodes, STAKES, self.keys, strict=True)
        ]

    def run(self) -> None:
        self.begin_with_a_rogue_key()
        slot, proof = self.list_falsely()
        self.forge(slot, proof)
        self.halt_and_return()
        self.expire(proof)
        self.withhold()

    def name_term(self, hours: int) -> Any:
        expiry = int(time.time()) + hours * HOUR_S
        return self.client.name_term(self.fleet.chain.next_number, expiry, self.validators)

    def signatures(self, slot: str) -> dict[int, bytes]:
        """Those on any root of `slot`, by signer."""
        shares = [unhex(share) for share in self.client.shares]
        subject = b"\0" + int(slot).to_bytes(8)
        return {int.from_bytes(share[:4]): share[4:100] for share in shares if share[132:].startswith(subject)}

    def begin_with_a_rogue_key(self) -> None:
        """The key cancels that of node 0 in the sum, and its owner does not have its secret."""
        key = {field: negated(point) for field, point in self.keys[0].items()}
        rogue = {"validator": "77", "key": output("keygen", "rogue.key"), "stake": "5", "signer": key}
        self.validators.append(rogue)
        drawn = self.name_term(hours=1)
        check(drawn["signers"] == ["0", "1", "2", "3"], "a rogue key makes no signer")
        node, term = self.fleet.nodes[1], self.client.terms[0]
        rich = term | {"validators": [*self.validators[:-1], rogue | {"stake": "20"}]}
        void = self.fleet.builder.ask("/chain/v1/terms", rich)
        check(void == (200, {"id": None, "signers": []}), "its stake counts as silent")
        statuses = [node.ask("/chain/v1/terms", named)[0] for named in (term, rich, term | {"first_slot": "999"})]
        check(statuses == [200, 409, 409], "a term can be repeated, but not changed")
        self.deploy("--term", 0, "--term-id", drawn["id"])

    def give(self, blob: bytes) -> Any:
        """Gives the builder `blob` for the next slot. Returns that slot and the header, unless that came too late."""
        builder, slot = self.fleet.builder, next_announcement(self.fleet)
        self.fleet.chain.announce(builder.api, slot)
        token = {"Authorization": f"Bearer {builder.api.token()}"}
        status, body = call(builder.port, f"/chain/v1/blobs/{slot['slot']}", blob, token)
        return status == 200 and (slot, json.loads(body)["header"])

    def list_falsely(self) -> tuple[str, dict[str, str]]:
        true, claimed = os.urandom(100), os.urandom(100)
        entries = [keccak256(payload) + (100).to_bytes(4, "little") for payload in (true, claimed)]
        table = b"LARKSPR\1\2\0\0\0" + b"".join(entries)

        def accepted() -> Any:
            if not (given := self.give(table + true + bytes(100))):
                return None
            slot = given[0]["slot"]
            return wait_for("it is decided", lambda: self.fleet.chain.decisions.get(slot))["accepted"] and given

        slot, header = wait_for("the chain accepts a blob with a false listing", accepted)
        honest, false = (
            f"0x014c00{int(slot['slot']):016x}{header[2:]}{len(table) + at:08x}{100:08x}{keccak256(payload).hex()}"
            for at, payload in ((0, true), (100, claimed))
        )
        proof = self.served(f"proofs/{honest}")
        check(self.status(f"proofs/{false}") == 404 and self.relay(false).returncode == 1, "that has no proof")
        root = unhex(self.served(f"slots/{slot['slot']}")["certificate"])[SIGNED_BYTES - 32 : SIGNED_BYTES]
        check(root == keccak256(b"\2" + unhex(proof["proof"])[:112]), "the signed tree has the true listing alone")
        return slot["slot"], proof | {"commitment": honest}

    def forge(self, slot: str, proof: dict[str, str]) -> None:
        genuine = self.served(f"slots/{slot}")["certificate"]
        check(self.refusal_of(genuine) is None and not self.verifies(proof), "the contract awaits the certificate")
        check(all(map(self.refusal_of, each_byte_changed(genuine))), "and refuses it with any byte changed")

        signed = unhex(genuine)[:SIGNED_BYTES] + uncompressed(self.signatures(slot)[0])
        keys = [uncompressed(unhex(key["key"])) for key in self.keys]
        leaves = [index.to_bytes(2) + STAKES[index].to_bytes(8) + key for index, key in enumerate(keys)]
        alone = signed + b"\0\3" + b"".join(leaves[1:]) + keccak256(b"\1" + leaves[0])
        check(self.refusal_of(f"0x{alone.hex()}") == "no_quorum", "60% of the stake make no certificate")
        check(self.refusal_of(f"0x{signed.hex()}0000") == "wrong_signature", "nor can they pass for everybody")

        moved = f"0x{os.urandom(32).hex()}{genuine[66:]}"
        other = self.evm.deploy(moved[: 2 + 2 * 202])
        refusals = [self.refusal_of(certificate, other) for certificate in (genuine, moved)]
        check(refusals == ["unknown_term", "wrong_signature"], "a chain with the same signers takes no replay")

        self.race(proof["commitment"])
        check(self.verifies(proof), "the true listing is verified")
        changed = [proof | {field: text} for field in ("digest", "proof") for text in each_byte_changed(proof[field])]
        check(not any(map(self.verifies, changed)), "but not with any byte changed")

    def race(self, commitment: str) -> None:
        """A transaction that is waiting may never be mined, so a second relay must not count on it."""
        self.evm.rpc("evm_setAutomine", False)
        relays, command = [], ["settlement", "relay", commitment, "--contract", self.contract]
        for account in (0, 1):
            relays.append(start("racer", *command, *self.ends(account)))
            wait_for("a relay sends the root", lambda: self.evm.rpc("txpool_status")["pending"] == hex(len(relays)))
        self.evm.rpc("evm_mine")
        self.evm.rpc("evm_setAutomine", True)
        check([relay.wait() for relay in relays] == [0, 0], "both end well, though one block has both transactions")

    def halt_and_return(self) -> None:
        silent, small = self.fleet.nodes[1], self.fleet.nodes[3]
        silent.kill()
        self.name_term(hours=2)
        next_announcement(self.fleet)
        commitment = self.put()
        slot = str(int(commitment[8:24], 16))
        wait_for("80% of the stake sign", lambda: len(self.signatures(slot)) == 3)
        ended = self.relay(commitment, "--patience", 3)
        check(ended.returncode == 1 and b"no certificate" in ended.stderr, "which makes no certificate")
        check(self.served("terms/0")["handover"] is None, "and no handover")
        small.kill()
        silent.start()
        check(self.relay(commitment).returncode == 0 and self.newest_term() == 1, "until the silent signer returns")

    def expire(self, old_proof: dict[str, str]) -> None:
        self.name_term(hours=9)
        next_announcement(self.fleet)
        self.evm.rpc("evm_mine", int(time.time()) + 3 * HOUR_S)
        relay = start("late", "settlement", "relay", "--contract", self.contract, *self.ends())
        log = folder / "late.log"
        wait_for("a relay sees the expiry", lambda: "not final yet" in log.read_text())
        check(relay.poll() is None, "and goes on, since that block may be replaced")
        self.evm.rpc("anvil_mine", 64)
        check(relay.wait() == 1 and "deploy a new one" in log.read_text(), "it ends once the expiry is final")
        check(self.refusal_of(self.served_handover(1)) == "expired", "the handover comes too late")
        check(self.verifies(old_proof), "the contract still verifies what it has")
        self.deploy("--term", 2)
        commitment = self.put()
        check(self.relay(commitment).returncode == 0, "a new contract goes on")
        check(self.served(f"slots/{int(commitment[8:24], 16)}")["absent"] == "1", "with a signer absent")

    def served_handover(self, term: int) -> str:
        path = f"/v1/settlement/terms/{term}"
        return wait_for("the signers hand over", lambda: json.loads(call(self.port, path)[1])["handover"])

    def withhold(self) -> None:
        """The builder signs a header and dies, and the chain accepts it all the same."""
        chain, builder = self.fleet.chain, self.fleet.builder
        count_votes, forced = chain.certificate, dict[int, object]()
        chain.certificate = lambda number: forced.get(number) or count_votes(number)

        def withheld() -> Any:
            if not (given := self.give(os.urandom(5000))):
                return None
            slot, header = given
            votes = [{"validator": member, "signature": f"0x{0:0128x}"} for member in slot["committee"]]
            forced[int(slot["slot"])] = {"header": header, "votes": votes}
            builder.kill()
            was_in_time = time.time() < start_of(slot)
            builder.start()
            self.fleet.join([builder])
            return was_in_time and slot["slot"]

        slot = wait_for("a blob is withheld", withheld)
        check(wait_for("it is decided", lambda: chain.decisions.get(slot))["accepted"], "and accepted")
        for node in self.fleet.nodes[:3]:
            wait_for(f"{node.name} has looked for it in vain", lambda node=node: any(
                line.get("slot") == int(slot) and line["message"].startswith("unconfirmed") for line in node.log()
            ))
        later = range(int(slot) + 1, int(slot) + 30)
        wait_for("a later slot is certified", lambda: any(self.status(f"slots/{it}") == 200 for it in later))
        check(not self.signatures(slot) and self.status(f"slots/{slot}") == 425, "nobody has signed the withheld one")
