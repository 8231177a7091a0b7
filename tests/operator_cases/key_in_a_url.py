"""A key that is the password of a URL, as docs/gateway.md allows, is in no message and no log."""

import by_hand
from fleet import Member
from harness import check, folder, passed, run, wait_for

KEY = "ab" * 32
URL = f"http://my-rollup:{KEY}@127.0.0.1:1"
said = run("put", "--node", URL, "jwt.hex").stderr.decode()
gateway = Member("gateway", by_hand.configure_gateway("gateway", 6, [1], 'location = "archive"'), "gateway")
config = folder / "gateway.toml"
config.write_text(config.read_text().replace('"http://127.0.0.1:1"', f'"{URL}"'))
gateway.start()
log = folder / "gateway.log"
wait_for("the gateway logs that its node is down", lambda: "cannot reach" in log.read_text())
logged = log.read_text()
check("cannot reach" in said, "and `put` says so")
print(said, logged)
check(KEY not in said + logged, "the key is not shown")
passed()
