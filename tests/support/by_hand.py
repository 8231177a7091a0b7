"""A network that is set up as an operator would: keys, credentials and a file for each member."""

import json
import os

from harness import folder, free_port, output

CHAIN = "0x" + os.urandom(32).hex()
authority = output("keygen", "authority.key")
secret = os.urandom(32)
(folder / "jwt.hex").write_text(secret.hex())


def configure(name, validator, nodes, boot=None, up_mbit=25):
    """Writes NAME.toml, and returns the member's HTTP port."""
    key, http_port = output("keygen", f"{name}.key"), free_port()
    credential = output(
        "credential", key, "--validator", validator, "--chain", CHAIN, "--authority", "authority.key"
    )
    (folder / f"{name}.toml").write_text(f"""
key_file = "{name}.key"
credential = "{credential}"
data_dir = "{name}.data"

[network]
chain = "{CHAIN}"
authority = "{authority}"
nodes = {nodes}
grid = 16
committee = {nodes // 2}
samples = 75

[chain]
jwt_secret_file = "jwt.hex"

[link]
listen = "127.0.0.1:{free_port()}"
up_mbit = {up_mbit}

[discovery]
listen = "127.0.0.1:{free_port()}"
boot = {json.dumps([boot] if boot else [])}

[http]
listen = "127.0.0.1:{http_port}"

[log]
json = true
""")
    return http_port
