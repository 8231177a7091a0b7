"""Behind a pool with a lagging, a forked, a pruned and a failing node, a gateway reads no Nitro batch otherwise than
the prover's contract did when it was posted. Nor does that contract ever change its mind.

With a number as its argument, it plays that many random histories."""

import base64
import itertools
import json
import os
import random
import sys
from collections import Counter
from collections.abc import Sequence

from harness import check, keccak256, need, passed

need("anvil", modules=["Crypto"])
from ethereum_pool import FAILING, Node, Pool, Replica, Transaction, replicas
from evm import calldata
from nitro_chain import Batch, batch_in, bridge_code, naming, posting, prover_takes, released_code, validator_code
from nitro_client import Nitro
from signing_fleet import SigningFleet, slot_of

HISTORIES = int(sys.argv[1]) if sys.argv[1:] else 12

net, pool = SigningFleet(), Pool()
# Each payload by its proof, and the certificates of their slots' roots.
payloads: dict[str, bytes] = {}
roots: dict[str, str] = {}
for lengths in [1001, 33], [64, 77]:
    net.begin_term(lasts_s=86400)
    for payload in map(os.urandom, lengths):
        commitment = net.put(payload)
        proof = net.served(f"proofs/{commitment}")["proof"]
        payloads[proof], roots[proof] = payload, net.served(f"slots/{slot_of(commitment)}")["certificate"]
PROOFS, TERMS = list(payloads), [net.served(f"terms/{number}")["encoding"] for number in (0, 1)]
HANDOVER = net.served("terms/0")["handover"]
BRIDGE = net.evm.transact(None, bridge_code())["contractAddress"]

net.gateway.kill()
url = f"http://127.0.0.1:{pool.server_port}"
net.gateway.add_config(f'everything = true\n[gateway.nitro]\nethereum = "{url}"\nbridge = "{BRIDGE}"\n')
net.gateway.start()
net.fleet.wait_until_ready([net.gateway])
nitro = Nitro(net.gateway.port, os.urandom(32))


def relaying(contract: str, certificate: str) -> Transaction:
    return contract, calldata("submit(bytes)", certificate)


def quoting(anchor: str, proof: str) -> str:
    return f"0x014c01{anchor[2:]}{proof[2:]}"


class Chain:
    """A Nitro chain on the sound node, and what its prover's contract said at the end of each batch's block."""

    def __init__(self, node: Replica) -> None:
        self.node, self.validator, self.in_use = node, "", ""
        self.truth: dict[Batch, bool] = {}
        self.contracts: list[str] = []
        self.earlier: list[tuple[str, int]] = []
        assert self.make(bridge_code()) == BRIDGE

    def mine(self, *transactions: Transaction) -> list[Batch]:
        logs = [log for receipt in self.node.mine(*transactions) for log in receipt["logs"]]
        batches = [batch_in(log) for log in logs if log["address"] == BRIDGE]
        self.truth |= {batch: prover_takes(self.node, BRIDGE, batch.certificate) for batch in batches}
        return batches

    def make(self, code: str) -> str:
        [receipt] = self.node.mine((None, code))
        assert receipt["status"] == "0x1", receipt
        return str(receipt["contractAddress"])

    def release(self, release: str) -> str:
        """Makes a contract of that release, which the prover does not ask."""
        self.contracts.append(self.make(released_code(release, TERMS[0])))
        return self.contracts[-1]

    def replace(self, release: str) -> str:
        """Changes contracts as a chain did before it had a validator contract."""
        self.earlier += [(self.in_use, len(self.truth))] if self.in_use else []
        self.in_use = self.release(release)
        self.mine((BRIDGE, naming(self.in_use)))
        return self.in_use

    def deploy_validator(self) -> None:
        self.validator = self.make(validator_code(BRIDGE, self.earlier))

    def name_validator(self) -> None:
        self.in_use = self.validator
        self.mine((BRIDGE, naming(self.validator)))

    def add(self, term: int) -> str:
        [receipt] = self.node.mine((self.validator, calldata("add(bytes)", TERMS[term])))
        self.contracts.append(receipt["logs"][0]["address"])
        return self.contracts[-1]

    def certificate(self, contract: str, proof: str) -> str:
        return quoting(f"0x{self.node.view(contract, 'receipt(uint64)', int(proof[:18], 16))[32:].hex()}", proof)

    def settle(self, contract: str, proof: str) -> Batch:
        self.mine(relaying(contract, roots[proof]))
        return self.mine((BRIDGE, posting(self.certificate(contract, proof))))[0]

    def read(self, batch: Batch) -> bool | None:
        """Whether the gateway gives the batch or calls it invalid, if it does either. It must not be wrong."""
        reading = nitro.read(batch)
        if reading != "not now":
            payload = payloads.get(f"0x{batch.certificate[72:]}", b"")
            expected = base64.b64encode(payload).decode() if self.truth[batch] else "invalid"
            if reading != expected:
                sys.exit(f"FAILED: batch {batch.number} is read as {reading[:20]}, and not as {expected[:20]}")
        return None if reading == "not now" else reading != "invalid"

    def is_read_whole(self, node: Node) -> bool:
        pool.choose = lambda: node
        return all(self.read(batch) == is_valid for batch, is_valid in self.truth.items())

    def read_in_every_mixture(self, sound: Node, faulty: Node, is_decided: bool = True) -> None:
        """Has each choice of a read's first requests go to the `faulty` node. The first six can decide it."""
        for batch in self.truth:
            used: tuple[Node, ...] = ()
            for nodes in itertools.product([sound, faulty], repeat=6):
                # The last read ended before it would have differed from this one.
                if used and used == nodes[: len(used)]:
                    continue
                assert self.is_read_whole(sound) == is_decided
                pool.choose, pool.requests = itertools.cycle(nodes).__next__, 0
                self.read(batch)
                used = nodes[: pool.requests]


def fork_of(blocks: Sequence[list[Transaction]], first: int, keeps_batches: bool) -> list[list[Transaction]]:
    """A chain that lacks every root from the block `first` on. Any batch that it has is the very same message."""

    def swapped(recipient: str | None, data: str) -> Transaction:
        is_dropped = data[:10] == calldata("submit(bytes)", "0x")[:10] or (
            not keeps_batches and data[:10] == posting("0x")[:10]
        )
        return (BRIDGE, "0x") if is_dropped else (recipient, data)

    return [*blocks[:first], *([swapped(*transaction) for transaction in block] for block in blocks[first:])]


def a_day_later(node: Replica) -> Node:
    """The `node` as if it had mined 9,000 empty blocks, which would take minutes."""

    def answer(request: bytes) -> tuple[int, bytes]:
        asked = json.loads(request)
        if asked["method"] == "eth_call" and asked["params"][1] == "latest":
            asked["params"] += [{}, {"number": hex(len(node.blocks) + 9000)}]
        return node(json.dumps(asked).encode())

    return answer


def a_chain_that_changed_contracts() -> None:
    with replicas() as (sound, lagging, forked, pruned):
        chain, other_fork = Chain(sound), Replica()
        first = chain.replace("bb811bb2")
        chain.mine(relaying(first, HANDOVER))
        whole_words = chain.settle(first, PROOFS[2])
        second = chain.release("4bc85499")
        too_early = chain.settle(second, PROOFS[0])
        chain.earlier, chain.in_use = [(first, len(chain.truth))], second
        chain.mine((BRIDGE, naming(second)))
        in_time = chain.mine((BRIDGE, posting(too_early.certificate)))[0]
        too_late = chain.settle(first, PROOFS[1])
        pool.choose = lambda: sound
        check({chain.read(batch) for batch in chain.truth} == {None}, "without a validator contract nothing is judged")
        chain.deploy_validator()
        chain.name_validator()
        third, before_root = chain.add(0), len(sound.blocks)
        newest = chain.settle(third, PROOFS[1])
        expected = {whole_words: True, too_early: False, in_time: True, too_late: False, newest: True}
        check(chain.truth == expected, "each of three contracts has judged the batches of its time")
        for _ in range(70):
            sound.mine()
        pruned.follow(sound.blocks)
        check(chain.is_read_whole(sound), "a gateway that has served none of them reads each batch so")
        check(chain.is_read_whole(pruned), "also from a node without old state")

        def without_old_state(request: bytes) -> tuple[int, bytes]:
            return (503, b"") if b'"blockHash"' in request else sound(request)

        check(chain.is_read_whole(without_old_state), "and during an outage of the old state")
        chain.truth = {in_time: True, newest: True}
        for height in 4, before_root, before_root + 1:
            lagging.follow(sound.blocks[:height])
            chain.read_in_every_mixture(pruned, lagging)
        for failing in FAILING[:2]:
            chain.read_in_every_mixture(pruned, failing)
        print("ok: a lagging or a failing node empties no batch, whichever requests it gets")
        forked.follow(fork_of(sound.blocks, before_root, keeps_batches=True))
        messages = {batch_in(log).message for log in forked.rpc("eth_getLogs", {"address": BRIDGE, "fromBlock": "0x0"})}
        check(newest.message in messages, "a fork has a batch's very message, and a final block after it")
        check(not prover_takes(forked, BRIDGE, newest.certificate), "but not its root")
        other_fork.follow(fork_of(sound.blocks, before_root, keeps_batches=False))
        for faulty in forked, other_fork:
            chain.read_in_every_mixture(pruned, faulty)
        print("ok: a forked node empties no batch, whichever requests it gets")

        # Ethereum keeps 8,191 hashes. Beyond those, only the bridge shows that a node is on another chain.
        check(not chain.is_read_whole(a_day_later(other_fork)), "a fork that lacks a batch cannot tell of it")
        chain.read_in_every_mixture(a_day_later(pruned), a_day_later(other_fork))
        print("ok: nor empty it a day later")


def a_proposer_with_two_blocks() -> None:
    """Both have the same batch, and only one has its root. Nitro's node would not notice a change between them."""
    for is_valid in True, False:
        with replicas("--slots-in-an-epoch", "1") as (winner, loser, _, _):
            chain = Chain(winner)
            chain.deploy_validator()
            chain.name_validator()
            relay = relaying(chain.add(0), roots[PROOFS[0]])
            loser.follow(winner.blocks)
            post = (BRIDGE, posting(quoting(winner.head(), PROOFS[0])))
            [kept] = chain.mine(*[relay] * is_valid, post)
            lost = batch_in(loser.mine(*[relay] * (not is_valid), post)[-1]["logs"][0])
            accumulators = {node.view(BRIDGE, "sequencerInboxAccs(uint256)", 0) for node in (winner, loser)}
            check(len(accumulators) == 1, "two blocks give the bridge the same accumulator")
            chain.truth = {lost: is_valid}
            check(not chain.is_read_whole(loser), "the one that will be undone decides nothing")
            winner.follow([*winner.blocks, [], []])
            chain.read_in_every_mixture(loser, winner, is_decided=False)
            chain.truth = {kept: is_valid}
            check(chain.is_read_whole(winner), "and the other does once it is final")


def a_validator_that_the_prover_expects() -> None:
    with replicas("--slots-in-an-epoch", "0") as (node, *_):
        chain = Chain(node)
        foreseen = keccak256(b"\xd6\x94" + bytes.fromhex(node.sender[2:]) + bytes([node.nonce + 1]))[12:]
        chain.mine((BRIDGE, naming(f"0x{foreseen.hex()}")))
        chain.deploy_validator()
        check(chain.validator == f"0x{foreseen.hex()}", "a prover names the validator before that exists")
        chain.settle(chain.add(0), PROOFS[0])
        chain.mine((BRIDGE, posting("0x01")))
        check(chain.is_read_whole(node) and [*chain.truth.values()] == [True, False], "no batch stalls that chain")


def a_chain_that_went_back_to_a_contract() -> None:
    with replicas("--slots-in-an-epoch", "0") as (node, *_):
        chain = Chain(node)
        first = chain.replace("4bc85499")
        valid = chain.settle(first, PROOFS[0])
        second = chain.replace("4bc85499")
        chain.mine((BRIDGE, posting(valid.certificate)))
        chain.mine((BRIDGE, naming(first)))
        chain.earlier.append((second, 2))
        chain.deploy_validator()
        chain.name_validator()
        check(chain.is_read_whole(node) and [*chain.truth.values()] == [True, False], "a contract can have two times")


def random_block(chain: Chain, dice: random.Random) -> list[Transaction]:
    """Roots for any contract, and what an honest or a hostile poster might post, in any order."""
    block: list[Transaction] = []
    for _ in range(dice.randrange(4) if chain.contracts else 0):
        contract, proof = dice.choice([*chain.contracts, chain.contracts[-1]]), dice.choice(PROOFS)
        relay, certificate = relaying(contract, roots[proof]), chain.certificate(contract, proof)
        guess = (BRIDGE, posting(quoting(chain.node.head(), proof)))
        place = dice.randrange(4, len(certificate))
        damaged = f"{certificate[:place]}{int(certificate[place], 16) ^ 1:x}{certificate[place + 1 :]}"
        block += dice.choice(
            [
                [relay],
                [relaying(contract, HANDOVER)],
                *[[(BRIDGE, posting(certificate))]] * 2,
                [guess],
                [guess, relay],
                [relay, guess],
                [(BRIDGE, posting(dice.choice([damaged, certificate[:-2], f"{certificate}00", "0x01"])))],
            ]
        )
    return block


def random_history(seed: int, counts: Counter[str]) -> None:
    dice = random.Random(seed)
    # Each node calls its head final, the forked one too.
    with replicas("--slots-in-an-epoch", "0") as (sound, lagging, forked, pruned):
        chain = Chain(sound)
        steps = [lambda: chain.replace("bb811bb2"), lambda: chain.replace("4bc85499")][dice.randrange(3) :]
        # The poster has a contract of its own.
        steps.insert(dice.randrange(len(steps) + 1), lambda: chain.release("4bc85499"))
        for step in *steps, chain.deploy_validator, chain.name_validator, lambda: chain.add(0), lambda: chain.add(1):
            step()
            for _ in range(dice.randrange(2, 7)):
                chain.mine(*random_block(chain, dice))
        ends = max((end for _, end in chain.earlier), default=0)
        changed = [
            batch.number
            for batch, is_valid in chain.truth.items()
            if batch.number >= ends and prover_takes(sound, BRIDGE, batch.certificate) != is_valid
        ]
        check(not changed, f"history {seed}: the prover's contract has changed its mind on none of {len(chain.truth)}")

        # The fork has the roots that a poster only guessed at in its first block, and no others.
        blocks = sound.blocks
        first = dice.randrange(len(blocks) // 2, len(blocks))
        fork = fork_of(blocks, first, keeps_batches=dice.random() < 0.75)
        fork[first] = fork[first] + [relaying(at, root) for at in chain.contracts for root in roots.values()]
        forked.follow(fork)
        pruned.follow(blocks)
        assert pruned.head() == sound.head() != forked.head()
        check(chain.is_read_whole(sound) and chain.is_read_whole(pruned), "a sound or a pruned node shows each batch")
        nodes: list[Node] = [sound, lagging, forked, forked, pruned, pruned]
        pool.choose = lambda: dice.choice([*nodes, dice.choice(FAILING)])
        for height in sorted(dice.sample(range(len(blocks)), 4)):
            lagging.follow(blocks[:height])
            counts.update(str(chain.read(batch)) for batch in [*chain.truth] * 2)


a_chain_that_changed_contracts()
a_proposer_with_two_blocks()
a_validator_that_the_prover_expects()
a_chain_that_went_back_to_a_contract()
readings: Counter[str] = Counter()
for number in range(HISTORIES):
    random_history(number, readings)
check(min(readings[kind] for kind in ("True", "False", "None")) >= 5 * HISTORIES, f"no reading was wrong: {readings}")
passed()
