"""A gateway starts on the `data_dir` and the archive that 4bc85499 left, with two published puts and four queued ones.

There is no chain. Each put keeps its status or its bytes, even after a wipe, and can be retried or abandoned.
"""

import base64
import http.client
import json
from pathlib import Path
from typing import Any

import by_hand
from fleet import Member
from harness import check, free_port, passed

older = json.loads((Path(by_hand.__file__).parent / "puts-of-4bc85499.json").read_text())
by_hand.CHAIN = older["chain"]
port = by_hand.configure_gateway("gateway", 4, [free_port()], 'location = "gateway.archive"')
gateway = Member("gateway", port, "gateway")
gateway.adopts_archive = False
for root, files in (gateway.data / "gateway", older["data_dir"]), (gateway.archive, older["archive"]):
    for name, content in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(base64.b64decode(content))


def ask(method: str, put: str) -> dict[str, Any]:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    connection.request(method, f"/v1/puts/{put}")
    return dict(json.loads(connection.getresponse().read()))


def statuses() -> list[str]:
    published = {put: ask("GET", put).get("commitment") for put in older["published"]}
    check(published == older["published"], "the published puts keep their commitments")
    return [ask("GET", put).get("status", "") for put in older["queued"]]


gateway.start()
# By this machine's clock they may be too old to be offered without a retry.
check(set(statuses()) <= {"queued", "unknown"}, "the others are known")
spooled = b"".join(part.read_bytes() for part in gateway.archive.glob("*/spool/*/*"))
check(all(payload.encode() in spooled for payload in older["queued"].values()), "the archive has their bytes")
check(not list(gateway.data.glob("gateway/*/puts/*")), "and their old files are gone")

first, *others = older["queued"]
check(ask("DELETE", first)["status"] == "abandoned", "a put can be abandoned")
retried = [ask("POST", put.replace("?", "/retry?")) for put in others]
check(all(put["status"] == "queued" and put["cause"] and put["since_unix_s"] for put in retried), "or retried")
gateway.kill(wipe=True)
gateway.start()
check(statuses() == ["abandoned", "queued", "queued", "queued"], "which outlasts a wipe")
check(gateway.metric("gateway_queued_puts") == 3, "and the metrics count the queue")
passed()
