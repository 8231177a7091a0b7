"""Verdict logs that 2bef8d9 and 0cca2d5f wrote give the answers that those programs gave from them.

The fixture has the files of real nodes, and what each node answered after a restart. They include a verdict that
0cca2d5f struck out as `late`, and one that it had only marked as overdue when it was killed.
"""

import base64
import json
from pathlib import Path

import by_hand
from fleet import lone_node
from harness import check, folder, passed
from upsets import verdict_of

fixture = Path(by_hand.__file__).parent / "older-verdict-logs.json"
for number, older in enumerate(json.loads(fixture.read_text())):
    by_hand.CHAIN = older["chain"]
    node = lone_node(number, 6)
    (folder / f"{node.name}.key").write_text(older["key"])
    node.data.mkdir()
    for name, content in older["files"].items():
        (node.data / name).write_bytes(base64.b64decode(content))
    if not any(node.data.glob("owner-*")):
        # 2bef8d9 did not mark whose a folder is, so its operator vouches for it.
        node.start()
        node.kill()
        next(node.data.glob("unproven-*")).unlink()
    for life in "first", "second":
        node.start()
        for slot, then in older["answers"].items():
            now = verdict_of(node, {"slot": slot})
            is_same = isinstance(now, dict) and all(now[key] == then[key] for key in then.keys() - {"explanation"})
            check(is_same, f"{older['version']}, {life} start: slot {slot} is still `{then['reason']}`")
        node.kill()
    check(not any(node.data.glob("verdicts.overdue-*")), "no mark is left")
passed()
