"""A halt of settlement shows in the metrics and sends Nitro's poster to Ethereum. Early shares still count."""

import os

from harness import LARKSPURD, check, need, passed, start, wait_for

need("anvil", modules=["Crypto"])
from nitro_chain import NitroChain
from nitro_client import FALLBACK, Nitro, phrases_in
from signing_fleet import SigningFleet, slot_of

net = SigningFleet()
fleet, gateway, signer = net.fleet, net.gateway, net.fleet.nodes[3]


def shown(name: str) -> float:
    return gateway.metric(f"settlement_{name}")


def contract_is_behind() -> bool:
    return 0 < shown("contract_expiry") < shown("term_expiry")


net.begin_term()
net.deploy("--term", 0)
nitro_chain = NitroChain(net.evm)
nitro_chain.adopt(net.contract)
gateway.kill()
gateway.add_config(f'everything = true\n[gateway.nitro]\nethereum = "http://127.0.0.1:{net.evm.port}"\n')
gateway.add_config(f'bridge = "{nitro_chain.bridge}"\n')
gateway.start()
fleet.wait_until_ready([gateway])
start("relay", "settlement", "relay", "--contract", net.contract, *net.ends(), program=LARKSPURD)
wait_for("the relay names the contract's term", lambda: 0 < shown("contract_expiry") == shown("term_expiry"))

signer.kill()
unsigned = slot_of(net.put())
wait_for("without one signer, a root is overdue", lambda: shown("overdue_roots"))
net.validators = net.validators[:3]
net.begin_term()
fleet.wait_slots(1)
answer = str(Nitro(gateway.port, os.urandom(32)).ask("store", "0x0102", "0x0"))
check(phrases_in(answer) == [FALLBACK] and "handover" in answer, f"without a handover, a poster falls back: {answer}")
wait_for("though the next term signs its roots", lambda: shown("overdue_roots") == 0)
wait_for("the metrics show both", lambda: shown("overdue_handovers") == 1 and contract_is_behind())
signer.start()
wait_for("and nothing once the signer is back", lambda: not shown("overdue_handovers") and not contract_is_behind())
wait_for("the root that it held up is relayed", lambda: net.has_root(unsigned))

other = fleet.add_gateway("other")
fleet.wait_until_ready([other])
fleet.chain.unreachable = {gateway.api}
fleet.wait_slots(2)
net.port = other.port
slot = slot_of(net.put())


def shares() -> list[str]:
    return [share for share in net.client.shares if bytes.fromhex(share[2:])[132:141] == slot.to_bytes(9)]


wait_for("a slot is signed of which the gateway has not heard", lambda: len(set(shares())) == 3)
fleet.wait_slots(1)
check(gateway.ask("/chain/v1/shares", {"shares": shares()[:1]})[1] == {"results": ["unknown"]}, "so it takes no share")
fleet.chain.unreachable = set()
net.port = gateway.port
net.served(f"slots/{slot}")
passed()
