"""Finds every step in the tree. A new suite, program, case, scenario or mark needs no entry here."""

import os
import re
import tomllib
from collections.abc import Iterator
from pathlib import Path

from . import marks, suites
from .step import THREADS, Lane, Step

# A scenario with more nodes than this is scaled down to this grid.
NODES_MAX, GRID = 2000, 64
# The grids of the scenarios that cost too much by that rule. Each leaves enough nodes for a roll call.
GRIDS = {"bft-1000": 128, "bft-30000": 16, "staked-poorest": 64, "staked-richest": 64, "staked-victims": 64}

# The Rust suites that use real sockets and clocks. So do the unit tests, but for those of the crates without I/O.
REAL_TIME_SUITES = {"devnet", "flood", "real_link"}
CRATES_WITHOUT_IO = {"grid", "protocol", "rollup", "settlement", "sizing", "text", "vectors", "verdict", "wire"}
# The unit tests of `gateway` that fill every core.
UNIT_HISTORIES = "retrieval::histories::"
# The Rust suites that `quick` runs besides the unit tests. The others simulate or run whole networks.
QUICK_SUITES = ["bounds", "encodings", "histories", "properties", "rules", "stories", "vectors"]
# The tests that it leaves out, because they go through an hour of slots, thousands of histories or
# thousands of scripted peers.
QUICK_SKIPS = [
    "histories",
    "a_blob_is_served_for_an_hour",
    "damage_to_any_part_of_a_full_hour",
    "before_the_lease",
    "fooled::",
    "handing_on",
]

PACKAGES, CARGO_TOOLS = "install/packages", "install/cargo"
RELEASE, SUITES, EXAMPLE = "build/release", "build/suites", "build/example"
GOSSIP = "--manifest-path bench/gossip/Cargo.toml"
EXAMPLE_OPTIONS = "--locked --manifest-path examples/bft-chain/Cargo.toml"
CLIPPY = "cargo clippy --workspace --all-targets -- -D warnings"


def everything(is_prebuilt: bool = False) -> list[Step]:
    found = (preparations(), lints(), rust_suites(), rust_bugs(), programs(), cases(), scenarios(is_prebuilt))
    return [step for steps in found for step in steps]


def quick() -> list[Step]:
    tests = ["cargo", "test", "--workspace", "--no-fail-fast", "--quiet", "--lib"]
    tests += [*(f"--test={suite}" for suite in QUICK_SUITES), "--", *(f"--skip={skip}" for skip in QUICK_SKIPS)]
    return [
        shell(PACKAGES, ".ci/install quick"),
        shell("lint/rustfmt", "cargo fmt --all --check", PACKAGES),
        shell("lint/clippy", CLIPPY, PACKAGES),
        Step("rust/quick", tests, guessed_cpu_s=800),
        *(step for step in programs() if header(Path(step.name).read_text(), "Kind") == "quick"),
    ]


def shell(name: str, script: str, *needs: str) -> Step:
    return Step(name, ["bash", "-c", script], needs=needs)


def header(source: str, key: str) -> str:
    """The value of the line `# KEY: VALUE`, or nothing."""
    line = re.search(rf"^# {key}: (.+)$", source, re.MULTILINE)
    return line[1] if line else ""


def preparations() -> list[Step]:
    return [
        shell(PACKAGES, ".ci/install packages"),
        shell(CARGO_TOOLS, ".ci/install cargo"),
        shell(RELEASE, "cargo build --release"),
        shell(SUITES, "python3 -m runner.suites build"),
        shell(EXAMPLE, f"cargo test --no-run {EXAMPLE_OPTIONS} && cargo build {EXAMPLE_OPTIONS}"),
    ]


def lints() -> list[Step]:
    # Real-time tests call Cargo in the example's own build folder, and must not wait for its lock.
    apart = f"CARGO_TARGET_DIR='{suites.TARGET / 'lint'}'"
    gossip = f"cargo fmt --check {GOSSIP} && {apart} cargo clippy --locked {GOSSIP} -- -D warnings"
    return [
        shell("lint/rustfmt", "cargo fmt --all --check", PACKAGES),
        shell("lint/clippy", CLIPPY, PACKAGES, SUITES),
        shell("lint/example", f"{apart} cargo clippy --all-targets {EXAMPLE_OPTIONS} -- -D warnings", PACKAGES),
        shell("lint/gossip", gossip, PACKAGES),
        shell("lint/deny", "cargo deny check licenses sources bans", CARGO_TOOLS),
        shell("lint/doc", "RUSTDOCFLAGS='-D warnings' cargo doc --workspace --no-deps", SUITES),
        shell("rust/doc", "cargo test --workspace --no-fail-fast --doc", SUITES),
    ]


def suite_step(name: str, lane: Lane, *arguments: str, marked: tuple[marks.Mark, ...] = ()) -> Step:
    return Step(name, ["python3", "-m", "runner.suites", *arguments], lane, (SUITES,), marks=marked)


def rust_suites() -> Iterator[Step]:
    for crate, suite in suites.listed():
        is_unit = suite == "lib" or suite.startswith("bin-")
        is_real_time = suite in REAL_TIME_SUITES or (is_unit and crate not in CRATES_WITHOUT_IO)
        lane, run = Lane.REAL_TIME if is_real_time else Lane.COMPUTING, ["run", crate, suite]
        if (crate, suite) == ("gateway", "lib"):
            yield suite_step("rust/gateway/lib-histories", Lane.COMPUTING, *run, UNIT_HISTORIES)
            run += ["--skip", UNIT_HISTORIES]
        yield suite_step(f"rust/{crate}/{suite}", lane, *run)


def rust_bugs() -> Iterator[Step]:
    for crate in sorted(Path("crates").iterdir()):
        # The marked tests of `lab` are simulations.
        lane = Lane.COMPUTING if crate.name in {*CRATES_WITHOUT_IO, "lab"} else Lane.REAL_TIME
        for function, mark in marks.in_rust(crate):
            name = f"bug/{mark.bug}/{crate.name}/{function}"
            yield suite_step(name, lane, "ignored", crate.name, function, marked=(mark,))
    for function, mark in marks.in_rust(Path("examples/bft-chain/src")):
        command = ["cargo", "test", *EXAMPLE_OPTIONS.split(), "--", "--ignored", function]
        yield Step(f"bug/{mark.bug}/example/{function}", command, Lane.REAL_TIME, (EXAMPLE,), marks=(mark,))


def real_time_step(name: str, command: list[str], source: str, **environment: str) -> Step:
    lane = Lane.ALONE if "\n# Runs alone" in source else Lane.REAL_TIME
    needs = (PACKAGES, RELEASE, *([EXAMPLE] if "bft-chain" in source else []))
    return Step(name, command, lane, needs, environment, marks.in_comments(source))


def programs() -> Iterator[Step]:
    for path in sorted(Path("tests").iterdir()):
        if not (path.is_file() and os.access(path, os.X_OK)):
            continue
        name, source = str(path), path.read_text()
        match header(source, "Kind"):
            case "":
                yield real_time_step(name, [name], source)
            case "quick" | "computing":
                needs = (PACKAGES, *header(source, "Needs").split())
                yield Step(name, [name], needs=needs, marks=marks.in_comments(source))
            case "shortcut":
                pass
            case other:
                raise SystemExit(f"{name} is of the kind {other!r}, and not quick, computing or shortcut")


def cases() -> Iterator[Step]:
    for path in sorted(Path("tests/operator_cases").glob("*.py")):
        command = ["python3", "-B", str(path)]
        yield real_time_step(f"case/{path.stem}", command, path.read_text(), PYTHONPATH="tests/support:examples")


def scenarios(is_prebuilt: bool) -> Iterator[Step]:
    """Each scenario.

    The program of the test build has debug assertions and overflow checks, and is a quarter slower. It plays a
    scenario that has the line `# With debug assertions`. Marks may also stand in `scenario-lines/NAME.txt`.
    """
    for path in sorted(Path("scenarios").rglob("*.toml")):
        source, beside = path.read_text(), Path(f"tests/runner/scenario-lines/{path.stem}.txt")
        source += beside.read_text() if beside.exists() else ""
        scenario, marked = tomllib.loads(source), marks.in_comments(source)
        network = scenario.get("network", {})
        nodes, grid = network.get("nodes", 10_000), network.get("grid", 512)
        scale = []
        if nodes > NODES_MAX or path.stem in GRIDS:
            smaller = GRIDS.get(path.stem, GRID)
            nodes, grid, scale = nodes * smaller / grid, smaller, ["--grid", str(smaller)]
        # A node's slot takes about 12 ms, and 360 ms if the node fetches a whole blob of the full size.
        guess = nodes * (scenario.get("slots", 5) + 1) * (0.012 + 0.35 * (grid / 512) ** 2)
        is_checked = "\n# With debug assertions\n" in source and not is_prebuilt
        program, build = (f"'{suites.TARGET}/debug/larkspur'", SUITES) if is_checked else ('"$LARKSPUR"', RELEASE)
        script = f'out=$(mktemp -d); trap \'rm -rf "$out"\' EXIT; {program} sim "$@" --out "$out"'
        command = ["bash", "-c", script, "sim", str(path), *scale, "--threads", THREADS]
        yield Step(f"scenario/{path.stem}", command, needs=(build,), marks=marked, guessed_cpu_s=guess, may_fill=True)
