"""An archive that 2bef8d9 wrote is served whole, from a folder and from S3, with no chain and no custodians.

It has puts in three slots, two runs of skipped numbers, and a sealed volume of the index.
"""

import base64
import json
from pathlib import Path

import by_hand
from fleet import Member
from harness import call, check, folder, free_port, need, passed
from rollup import check_served
from s3 import Store

need("moto_server")
older = json.loads((Path(by_hand.__file__).parent / "archive-of-2bef8d9.json").read_text())
batches = {commitment: bytes.fromhex(payload) for commitment, payload in older["payloads"].items()}
by_hand.CHAIN, store = older["chain"], Store("bucket")
for name, content in older["objects"].items():
    key, content = f"archive/{by_hand.CHAIN[2:]}/{name}", base64.b64decode(content)
    (folder / key).parent.mkdir(parents=True, exist_ok=True)
    (folder / key).write_bytes(content)
    store.request("PUT", key, content)

for name, location in ("folder", "archive"), ("bucket", "s3://bucket/archive"):
    gateway = Member(name, by_hand.configure_gateway(name, 6, [free_port()], f'location = "{location}"'), "gateway")
    gateway.adopts_archive = False
    gateway.start()
    check_served(gateway, batches, f"from the {name}")
    check({call(gateway.port, f"/proof/{it}")[0] for it in batches} == {200}, "and each has a proof")
passed()
