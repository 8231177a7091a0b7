"""A reload revokes a removed API key even if it refuses another entry. The listed keys stay in force."""

import os

from fleet import Fleet
from harness import check, folder, passed
from keyed import KeyedGateway, nitro_call, reload

gateway = KeyedGateway(Fleet(size=4, gateways=0, meet_first=True), ["leaked", "kept", "unreadable"])
gateway.keys["exposed"] = os.urandom(32).hex()
(folder / "exposed.hex").write_text(gateway.keys["exposed"])
(folder / "exposed.hex").chmod(0o644)
(folder / "unreadable.hex").unlink()
reload(gateway, "gateway.clients", gateway.config_for(["exposed", "kept", "unreadable"]))
for client, status in {"leaked": 401, "exposed": 401, "kept": 200, "unreadable": 200}.items():
    answer, _ = gateway.call(client, "/nitro", nitro_call("getMaxMessageSize"))
    check(answer == status, f"the {client} key gets {status}")
passed()
