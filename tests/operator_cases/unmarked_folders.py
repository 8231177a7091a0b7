"""A folder with no mark, as earlier versions left it, is adopted by its own key on its own chain, and nobody else."""

import shutil
import subprocess

import by_hand
from fleet import Fleet, each
from harness import check, folder, passed, wait_for
from upsets import verdict_of

fleet = Fleet(size=6, gateways=0)
owner, emigrant, *others = fleet.nodes


def rows_of(member):
    return {it.read_bytes() for it in member.data.glob("*.rows")}


# It takes eight rows to prove a folder on this grid, since two keys now and then have the same row.
wait_for("they have rows", lambda: all(len(rows_of(it)) >= 8 for it in fleet.nodes), 240)
stranger = min(others, key=lambda it: len(rows_of(it) & rows_of(owner)))
slot = fleet.chain.slots[fleet.slots_run - 1]
verdict = verdict_of(owner, slot)
fleet.chain.unreachable = set(fleet.chain.members)
fleet.chain.join = lambda _member: 0
each(lambda it: it.kill(), [fleet.builder, owner, stranger, emigrant])
for mark in [*owner.data.glob("owner-*"), *emigrant.data.glob("owner-*")]:
    mark.unlink()


def kept(member):
    names = ["verdicts", "owner-*", "*.rows", "*.columns", "*.blob"]
    return {it.name: it.read_bytes() for name in names for it in member.data.glob(name)}


def is_refused(member):
    """Starts and joins it. Says whether it ends with status 2, and leaves the folder as it was."""
    before = kept(member)
    try:
        member.start()
        member.api.join(lambda: (fleet.chain.sets, fleet.chain.slots))
    except Exception as refusal:
        print(f"{member.name}: {refusal}")
    try:
        status = member.process.wait(20)
    except subprocess.TimeoutExpired:
        return False
    return status == 2 and "data_dir" in (folder / f"{member.name}.log").read_text() and kept(member) == before


for member in stranger, fleet.builder:
    shutil.rmtree(member.data)
    shutil.copytree(owner.data, member.data)
config = folder / f"{emigrant.name}.toml"
config.write_text(config.read_text().replace(by_hand.CHAIN, "0x" + "42" * 32))
refusals = each(is_refused, [stranger, emigrant, fleet.builder])
check(all(refusals), f"it is refused to another key, on another chain, and to a builder: {refusals}")

owner.start()
owner.api.join(lambda: (fleet.chain.sets, fleet.chain.slots))
check(len(list(owner.data.glob("owner-*"))) == 1, "its own node marks it")
check(verdict_of(owner, slot)["header"] == verdict["header"], "and still has its verdicts")
passed()
