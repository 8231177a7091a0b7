"""SIGHUP admits a gateway to a builder, and adds and revokes a gateway's API keys. No quota is reset by it."""

import os
import signal

from fleet import Fleet, Member
from harness import about, call, check, folder, passed, wait_for

fleet = Fleet(size=6, meet_first=True)
gateway = fleet.gateways[0]
keys = {name: os.urandom(32).hex() for name in ("first", "second")}
for name, key in keys.items():
    (folder / f"{name}.hex").write_text(key)
    (folder / f"{name}.hex").chmod(0o600)
plain = {member: (folder / f"{member.name}.toml").read_text() for member in (gateway, fleet.builder)}


def reload(member: Member, setting: str, tables: str) -> None:
    def reloads() -> int:
        return sum(line["message"] == "SIGHUP: reloaded" and line["key"] == setting for line in member.log())

    before = reloads()
    (folder / f"{member.name}.toml").write_text(plain[member] + tables)
    member.process.send_signal(signal.SIGHUP)
    wait_for(f"`{setting}` is reloaded", lambda: reloads() > before)


def admit(*names: str) -> None:
    table = '[[gateway.clients]]\nname = "{0}"\nkey_file = "{0}.hex"\nquota_mib_per_hour = 0.01\n'
    reload(gateway, "gateway.clients", "".join(map(table.format, names)))


def put(name: str | None) -> int:
    headers = {"Authorization": f"Bearer {keys[name]}"} if name else {}
    return int(call(gateway.port, "/put", os.urandom(8000), headers)[0])


reload(fleet.builder, "builder.gateways", f'[builder]\ngateways = ["0x{"11" * 32}"]\n')
reload(fleet.builder, "builder.gateways", f'[builder]\ngateways = ["{about(gateway.port)["key"]}"]\n')
admit("first")
check([put(None), put("second"), put("first")] == [401, 401, 200], "only the new key puts, through the new gateway")
admit("first", "second")
check([put("first"), put("second")] == [429, 200], "a second is added, and the first one's quota stays spent")
admit()
check([put(None), put("second")] == [401, 401], "revoking the last key does not open the gateway")
passed()
