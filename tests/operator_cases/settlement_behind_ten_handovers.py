"""With puts in every slot for ten terms, every confirmed put settles on a real EVM, however far handovers run ahead.

One relay's gateway has no puts, so it sends only handovers. The other relay is dead for terms on end. Their gateways
are killed too, and one reorganisation undoes all that either has sent.
"""

import os
import subprocess
import threading

from harness import LARKSPURD, call, check, need, passed, start, wait_for

need("anvil", modules=["Crypto"])
from fleet import Member
from signing_fleet import SigningFleet, slot_of

net = SigningFleet()
idle = net.fleet.add_gateway("idle")
net.fleet.wait_until_ready([idle])
threading.Thread(target=net.client.keep_told, args=[idle.api, True], daemon=True).start()
confirmed: list[str] = []
has_ended = threading.Event()


def put() -> None:
    status, body = call(net.port, "/put", os.urandom(1000))
    if status == 200:
        confirmed.append(f"0x{body.hex()}")


def keep_putting() -> None:
    """Several puts begin in each slot."""
    puts = []
    while not has_ended.wait(1):
        puts.append(threading.Thread(target=put, daemon=True))
        puts[-1].start()
    for thread in puts:
        thread.join()


def start_relay(gateway: Member) -> subprocess.Popen[bytes]:
    ends = net.ends(int(gateway is idle))
    ends[ends.index("--node") + 1] = f"http://127.0.0.1:{gateway.port}"
    return start(f"relay-{gateway.name}", "settlement", "relay", "--contract", net.contract, *ends, program=LARKSPURD)


def kill(relay: subprocess.Popen[bytes]) -> None:
    check(relay.poll() is None, "a relay runs until it is killed")
    relay.kill()
    relay.wait()


def height() -> int:
    return int(net.evm.rpc("eth_blockNumber"), 16)


def play_terms(count: int) -> None:
    """Each term lasts until a put has been confirmed in it, and the contract has reached it."""
    for _ in range(count):
        net.begin_term()
        term = net.client.terms[-1]
        wait_for("a put is confirmed in it", lambda term=term: max(slots(), default=0) >= int(term["first_slot"]))
        wait_for("the contract reaches it", lambda term=term: net.newest_term() == int(term["term"]))


def slots() -> list[int]:
    return sorted(set(map(slot_of, confirmed)))


net.begin_term()
net.deploy("--term", 0)
deployed_at = height()
net.fleet.wait_slots(1)
(putting := threading.Thread(target=keep_putting, daemon=True)).start()
handovers, roots = start_relay(idle), start_relay(net.gateway)
wait_for("the first put settles", lambda: confirmed and net.has_root(slots()[0]))
kill(roots)
play_terms(3)
net.gateway.kill()
net.gateway.start()
play_terms(1)
roots, behind = start_relay(net.gateway), slots()
wait_for("the roots catch up with four handovers", lambda: all(map(net.has_root, behind)))
idle.kill()
idle.start()
play_terms(2)

kill(roots)
net.evm.rpc("anvil_reorg", height() - deployed_at, [])
kill(handovers)
handovers = start_relay(idle)
play_terms(4)
has_ended.set()
putting.join()
check(not any(map(net.has_root, behind)), "the roots are undone, and ten handovers have overtaken them")

roots = start_relay(net.gateway)
wait_for(f"the contract gets the roots of the slots {slots()}", lambda: all(map(net.has_root, slots())))
proofs = [net.served(f"proofs/{commitment}") for commitment in confirmed]
check(all(map(net.verifies, proofs)), f"and verifies the gateway's proof of each of those {len(proofs)} puts")
check(handovers.poll() is None and roots.poll() is None, "both relays are still running")
passed()
