"""Given the chain's validator set, `doctor` says which link this node needs, before it has ever run."""

import json

import by_hand
from harness import check, folder, passed, run

by_hand.GRID = 512
by_hand.configure("node", 0, 800)


def capacity(validators: int, own_stake: int | None = None) -> str:
    """The doctor's line for a home link among so many `validators`. If this one has a stake, the others have 1."""
    members = [{"validator": str(number), "key": f"0x{number:064x}"} for number in range(validators)]
    for number, member in enumerate(members if own_stake else []):
        member["stake"] = str(1 if number else own_stake)
    (folder / "set.json").write_text(json.dumps({"first_slot": "0", "validators": members}))
    lines: list[str] = run("doctor", "--validators", "set.json").stdout.decode().splitlines()
    return next(line for line in lines if line.split()[1] == "capacity")


check((line := capacity(10_000)).startswith("ok") and "Mbit/s up" in line, line)
check((line := capacity(8)).startswith("FAILED") and "link.up_mbit" in line, line)
check("equal stakes" not in line and "equal stakes" in capacity(4000), "it advises stakes only where they would help")
check((line := capacity(10_000, own_stake=1)).startswith("ok") and "0.010% of the stake" in line, line)
check((line := capacity(10_000, own_stake=1111)).startswith("FAILED") and "10.000% of the stake" in line, line)
(folder / "set.json").write_text("{}")
check(run("doctor", "--validators", "set.json").returncode == 2, "a malformed set is refused")
passed()
