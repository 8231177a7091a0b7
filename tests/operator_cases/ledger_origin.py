"""No setting makes a gateway deny what its archive has. Where a ledger begins is said once, in the archive."""

from fleet import Fleet
from harness import call, check, folder, passed, run
from rollup import NEVER_PUT, check_served, put_batches, slots_of

fleet = Fleet(gateways=0)
chain, first = fleet.chain, fleet.add_gateway("first")
fleet.wait_until_ready([first])
batches = put_batches(first, 8)

# Nobody records the next slot, and from then on no gateway is told of old slots, as if an hour had passed.
first.kill()
fleet.wait_slots(3)
chain.tell_decisions = lambda member, slot: member.call("/chain/v1/decisions", chain.decisions[slot])
now = chain.next_number


def join_with_no_past(member):
    announced = len(chain.slots)
    member.join(lambda: (chain.sets, chain.slots[len(chain.decisions) :]))
    return announced


chain.join = join_with_no_past

try:
    second = fleet.add_gateway("second", first.archive, f"first_slot = {now}")
except RuntimeError:
    check("archive.first_slot" in (folder / "second.log").read_text(), "there is no setting for a first slot")
    second = fleet.add_gateway("third", first.archive)
fresh = fleet.add_gateway("fresh")
fleet.wait_slots(2)
check(second.metric("decision_gaps") == 1, "there is a gap")
check_served(second, batches, "by a second gateway, across a gap")


def begin(gateway, slot):
    ended = run("begin-ledger", "--config", f"{gateway.name}.toml", "--first-slot", slot)
    return ended.returncode, ended.stderr.decode().strip()


status, why = begin(second, now)
check(status == 1 and f"slot {slots_of(batches)[0]}" in why, f"a ledger cannot begin after its payloads: {why}")
check(call(second.port, NEVER_PUT)[0] == 503, "so that gap rules out a 404")
check(call(fresh.port, NEVER_PUT)[0] == 503, "as does a new ledger that has not been told where it begins")
check(begin(fresh, now + 1)[0] == begin(fresh, now + 1)[0] == 0, "it is told, and to repeat that is harmless")
check(call(fresh.port, NEVER_PUT)[0] == 404, "and it then says 404, with no restart")
status, why = begin(fresh, now + 2)
check(status == 1 and f"slot {now + 1}" in why, f"its beginning cannot be moved: {why}")
earlier = next(name for name in batches if name.startswith("0x01"))
check(call(fresh.port, f"/get/{earlier}")[0] == 503, "a commitment that names an earlier slot is never denied")
passed()
