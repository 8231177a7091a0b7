"""A network that is set up as an operator would: a key and a file for each member."""

import json
import os

from harness import folder, free_port, output

CHAIN = "0x" + os.urandom(32).hex()
GRID = 16
# The lines of every member's [link] table that take the place of its `up_mbit`.
LINK = ""
# Further lines for the table [network], in the files that are written from now on.
TIMING = ""
secret = os.urandom(32)
# A node refuses a secret that everybody can read.
os.umask(0o027)
(folder / "jwt.hex").write_text(secret.hex())


def use_full_size() -> None:
    """From now on blobs have 32 MiB, and links let a handful of nodes carry those."""
    global GRID, LINK
    GRID, LINK = 512, "up_mbit = 2000\ndown_mbit = 2000"


def network(nodes):
    return f"""
[network]
chain = "{CHAIN}"
grid = {GRID}
committee = {nodes // 2}
samples = 75
{TIMING}
[chain]
jwt_secret_file = "jwt.hex"
"""


def configure_gateway(name, nodes, node_ports, archive):
    """Writes NAME.toml for a gateway that is not a validator, and returns its HTTP port."""
    output("keygen", f"{name}.key")
    http_port = free_port()
    (folder / f"{name}.toml").write_text(f"""
key_file = "{name}.key"
data_dir = "{name}.data"
http.listen = "127.0.0.1:{http_port}"
gateway.open = true
gateway.nodes = {json.dumps([f"http://127.0.0.1:{port}" for port in node_ports])}
{network(nodes)}
[archive]
{archive}
""")
    return http_port


def configure(name, validator, nodes, boot=None, up_mbit=25, custody_s=3600):
    """Writes NAME.toml, and returns the member's HTTP port."""
    output("keygen", f"{name}.key")
    http_port = free_port()
    (folder / f"{name}.toml").write_text(f"""
key_file = "{name}.key"
validator = {validator}
data_dir = "{name}.data"
custody_s = {custody_s}
{network(nodes)}
[link]
listen = "127.0.0.1:{free_port()}"
{LINK or f"up_mbit = {up_mbit}"}

[discovery]
listen = "127.0.0.1:{free_port()}"
boot = {json.dumps([boot] if boot else [])}

[http]
listen = "127.0.0.1:{http_port}"

[log]
json = true
""")
    return http_port
