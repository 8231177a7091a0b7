"""Runs one slot of the trial in journal/wide-grid.md, and prints a line of figures.

Usage: run.py NETWORK MIB OUT DESIGN SEED [PREFIX...], such as `run.py hundred 128 45 wide 1`.
OUT is the share of the stake that is out, in percent, or `poorest`. The records go under $TRIAL_DIR.
"""

import heapq
import math
import os
import re
import subprocess
import sys
from pathlib import Path

FAST = "builder_up_mbit = 10000\nclasses = [{ share = 1.0, up_mbit = 1000, down_mbit = 1000 }]"
HOME = "builder_up_mbit = 500\nclasses = [{ share = 1.0, up_mbit = 25, down_mbit = 250 }]"
MIXED = (
    "builder_up_mbit = 2000\nclasses = [{ share = 0.4, up_mbit = 25, down_mbit = 500 },"
    " { share = 0.3, up_mbit = 100, down_mbit = 500 }, { share = 0.3, up_mbit = 1000, down_mbit = 1000 }]"
)
# Validators, Zipf's power, links, and the places and least lanes with which scattered lanes pass at 55%.
NETWORKS = {
    "hundred": (100, 0, FAST, 1101, 1),
    "hundred-200mbit": (100, 0, FAST.replace("_mbit = 1000,", "_mbit = 200,").replace("= 1000 }", "= 200 }"), 1101, 1),
    "hundred-100mbit": (100, 0, FAST.replace("_mbit = 1000,", "_mbit = 100,").replace("= 1000 }", "= 100 }"), 1101, 1),
    "hundred-zipf": (100, 1, FAST, 1256, 4),
    "mixed": (500, 1, MIXED, 2283, 2),
    "thousand": (1000, 0, HOME, 3001, 1),
    "homes": (10_000, 0, HOME, 1, 2),
}
SLACK = 0.55 - 0.34 - 0.05


def wide_lanes(count: int, power: int, data_lanes: int) -> int:
    """The fewest lanes with which the deal of `wire::wide` passes at 55%."""
    stakes = [rank**-power for rank in range(1, count + 1)]
    cap = SLACK * sum(stakes) / data_lanes
    kept = [min(128, math.ceil(stake / cap - 1e-6)) for stake in stakes]
    own = [stake / lanes for stake, lanes in zip(stakes, kept) if lanes > 1 for _ in range(lanes)]
    poor = [stake for stake, lanes in zip(stakes, kept) if lanes <= 1]
    lanes = 2 * math.ceil(data_lanes / SLACK / 2 - 1e-6)
    while True:
        shared = [0.0] * max(lanes - len(own), 0)
        for stake in poor if shared else []:
            heapq.heapreplace(shared, shared[0] + stake)
        fits = lanes >= len(own) + bool(poor)
        if fits and sum(sorted(own + shared)[1 - data_lanes :]) < SLACK * sum(stakes):
            return lanes
        lanes += 2


def main() -> None:
    network, mib, out, design, seed, *prefix = sys.argv[1:]
    count, power, links, places, least = NETWORKS[network]
    switches = {"SHARD_PLACES": places, "SHARD_LEAST": least, "SHARD_NO_STREAMS": 1, "SHARD_ROW_WAIT_MS": 100}
    switches |= {"SHARD_STRAIGHT": 1} if count <= 1000 else {}
    switches |= {"SHARD_OFFER_MS": 2000 if network == "mixed" else 1000} if power else {"SHARD_STRAND_CAP": 1}
    # `scattered` is today's grid, and `wide-today` has its data columns. The others have two columns in a lane.
    side, data_columns = (1024, 512) if int(mib) > 32 else (512, 256)
    data_lanes, samples = int(design.partition(":")[2] or 64), 75
    if design != "scattered":
        width = data_columns // 64 if design == "wide-today" else 2
        lanes = 128 if design == "narrow" else wide_lanes(count, power, data_lanes)
        data_columns = data_lanes * width
        side = max(256, int(mib) * 4096 // data_columns)
        switches |= {"GRID_DATA_LANES": data_lanes, "GRID_LANES": lanes, "GRID_LANE_WIDTH": width}
    if design.startswith("wide"):
        # A builder must withhold 42% of a wide grid, so 40 samples are as strong as 75 of the square.
        switches["SHARD_ROW_WAIT_MS"] = 60
        switches["WIDE_PASS_AT"], samples = 0.55, int(os.environ.get("TRIAL_SAMPLES", "40"))
    share, placement = (0.33, "poorest") if out == "poorest" else (int(out) / 100, "random")
    name = "-".join(sys.argv[1:6])
    path = Path(os.environ["TRIAL_DIR"]) / f"{name}.toml"
    path.write_text(
        f'seed = {seed}\nslots = 1\n[network]\nnodes = {count}\ncommittee = {min(count, 400)}\ngrid = {side}\n'
        f'samples = {samples}\ncolluders_max = 0.34\nstake = "zipf:{power}"\n[links]\n{links}\n'
        f"[blob]\nfill = [{int(mib) * 4096 / data_columns / side}]\n[machines]\nnode_cores = 8\nbuilder_cores = 32\n"
        f'[[malicious]]\nbehaviour = "silent"\nshare = {share}\nplacement = "{placement}"\n[expect]\navailable = "all"\n'
    )
    command = ["target/fast/larkspur", "sim", str(path), "--out", str(path.with_suffix("")), "--until", "4.1s"]
    env = {key: str(value) for key, value in switches.items()} | dict(os.environ)
    run = subprocess.run([*prefix, *command, "--threads", "8" if count > 1000 else "2"], env=env, capture_output=True, text=True, check=False)
    path.with_suffix(".txt").write_text(f"{switches}\n{run.stdout}{run.stderr}")

    def find(pattern: str) -> str:
        found = re.search(pattern, run.stdout)
        return " ".join(" ".join(found.groups()).split()) if found else "?"

    def times(step: str) -> str:
        return find(step + r" +\S+ +(\S+) +\S+ +(\S+) +\S+ +\S+ +(\S+) +\S+ +(\S+)")

    datagrams = sum(map(int, re.findall(r"\d+", find(r"per voter: (.*)"))))
    figures = [
        f"lanes {switches.get('GRID_LANES', 128)}",
        f"verdict {times('verdict durable')}",
        f"count {times('roll call passed')}",
        find(r"all honest voters: (.*)"),
        find(r"mean/max: (down \S+ up \S+)") + " samples up " + find(r"sample (\d+)/"),
        f"datagrams {datagrams}",
        "builder " + find(r"committed at (\d+).*seed (\d+)"),
    ]
    print(name, *figures, run.stderr[-400:] if "panicked" in run.stderr or not run.stdout else "", sep=" | ")


if __name__ == "__main__":
    main()
