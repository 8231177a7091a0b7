"""Builds the workspace's test programs once, and runs them without Cargo, for whose lock they would queue.

    python3 -m runner.suites build
    python3 -m runner.suites run CRATE SUITE [ARGUMENT...]
    python3 -m runner.suites ignored CRATE FUNCTION          one ignored test, in whichever suite has it
"""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

TARGET = Path(os.environ.get("CARGO_TARGET_DIR", "target")).absolute()
# The path of each program, by crate and suite, as the last build left them.
PROGRAMS = TARGET / "test-programs.json"


def suite_name(target: dict[str, Any]) -> str:
    """The name of an integration test, or `lib` or `bin-NAME` for the unit tests of one of Cargo's targets."""
    kind = target["kind"][0]
    return target["name"] if kind == "test" else "lib" if kind == "lib" else f"{kind}-{target['name']}"


def listed() -> list[tuple[str, str]]:
    """The crate and the suite of each program that `cargo test --workspace` runs. This builds nothing."""
    metadata = json.loads(subprocess.check_output(["cargo", "metadata", "--no-deps", "--format-version=1"]))
    return [
        (Path(package["manifest_path"]).parent.name, suite_name(target))
        for package in metadata["packages"]
        for target in package["targets"]
        if target["test"]
    ]


def build() -> int:
    command = ["cargo", "test", "--workspace", "--no-run", "--message-format=json-render-diagnostics"]
    ended = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    programs: dict[str, dict[str, str]] = {}
    for message in map(json.loads, ended.stdout.splitlines()):
        if message.get("executable") and message["profile"]["test"]:
            crate = Path(message["manifest_path"]).parent.name
            programs.setdefault(crate, {})[suite_name(message["target"])] = message["executable"]
    TARGET.mkdir(exist_ok=True)
    PROGRAMS.write_text(json.dumps(programs))
    return ended.returncode


def run(crate: str, suite: str, *arguments: str) -> int:
    program, folder = json.loads(PROGRAMS.read_text())[crate][suite], Path("crates", crate).absolute()
    environment = {**os.environ, "CARGO_MANIFEST_DIR": str(folder)}
    return subprocess.run([program, *arguments], cwd=folder, env=environment).returncode


def run_ignored(crate: str, function: str) -> int:
    statuses = []
    for suite, program in json.loads(PROGRAMS.read_text())[crate].items():
        lines = subprocess.check_output([program, "--list", "--ignored"], text=True).splitlines()
        tests = [line.removesuffix(": test") for line in lines if f"::{line}".endswith(f"::{function}: test")]
        statuses += [run(crate, suite, "--ignored", "--exact", test) for test in tests]
    if not statuses:
        sys.exit(f"no suite of {crate} has an ignored test {function}")
    return int(any(statuses))


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["build"]:
            sys.exit(build())
        case ["run", crate, suite, *arguments]:
            sys.exit(run(crate, suite, *arguments))
        case ["ignored", crate, function]:
            sys.exit(run_ignored(crate, function))
        case _:
            sys.exit(__doc__)
