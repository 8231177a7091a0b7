"""The marks of tests that show an open bug. A mark names the bug, and a piece of what the failure prints.

    #[ignore = "known bug NAME: TEXT"]   on a Rust test
    # known bug NAME: TEXT               in an operator case, a program in tests/ or a scenario

A limit is a bug that no design avoids. Its test has `limit NAME` in place of `known bug NAME`. A scenario that breaks
an assumption on purpose has `# must fail: TEXT`, to show that it bites.

A TEXT between two slashes is a regular expression, which must match whole lines. Use one for a figure that any change
of the protocol may move.

A marked test may fail in no other way. Each FAILED check, with its indented lines, needs a mark.
"""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

BUG = r"[a-z]+-\d+"
IN_RUST = re.compile(rf'#\[ignore = "(known bug|limit) ({BUG}): (.+)"\]\n(?:.*\n)*?.*\bfn (\w+)')
IN_COMMENT = re.compile(rf"^# (?:(known bug|limit) ({BUG})|must fail): (.+)$", re.MULTILINE)
FAILURE = re.compile(r"^FAILED(?::| \w+ in ).*(?:\n  .*)*", re.MULTILINE)


@dataclass(frozen=True)
class Mark:
    # Nothing, if the failure is by design.
    bug: str
    text: str
    is_limit: bool = False

    def is_in(self, output: str) -> bool:
        if pattern := re.fullmatch("/(.+)/", self.text):
            return re.search(f"^(?:{pattern[1]})$", output, re.MULTILINE) is not None
        return self.text in output


def unmarked_failures(marks: tuple[Mark, ...], output: str) -> list[str]:
    return [failure for failure in FAILURE.findall(output) if not any(mark.is_in(failure) for mark in marks)]


def in_comments(source: str) -> tuple[Mark, ...]:
    return tuple(Mark(bug, text, kind == "limit") for kind, bug, text in IN_COMMENT.findall(source))


def in_rust(folder: Path) -> Iterator[tuple[str, Mark]]:
    """Yields the function and the mark of each marked test under `folder`."""
    for path in sorted(folder.rglob("*.rs")):
        for kind, bug, text, function in IN_RUST.findall(path.read_text()):
            yield function, Mark(bug, text.replace('\\"', '"'), kind == "limit")
