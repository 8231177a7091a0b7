"""A gateway does not start on a folder that is in use, nor where API keys would reach it in the clear."""

import os
import subprocess

import by_hand
from fleet import Member, lone_node
from harness import LARKSPURD, call, check, folder, free_port, passed


def gateway(name: str, *changes: tuple[str, str]) -> Member:
    """A gateway, not yet started, with these replacements in its configuration."""
    member = Member(name, by_hand.configure_gateway(name, 6, [free_port()], 'location = "archive"'), "gateway")
    config = folder / f"{name}.toml"
    for old, new in changes:
        config.write_text(config.read_text().replace(old, new))
    return member


def refusal(member: Member) -> str:
    """What the gateway says as it ends with status 2."""
    command = [LARKSPURD, "gateway", "--config", f"{member.name}.toml"]
    ended = subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=30)
    return ended.stderr if ended.returncode == 2 else ""


first, node = gateway("first"), lone_node(0, 6)
first.start()
node.start()
for owner in node, first:
    second = gateway(f"beside-{owner.name}", (f"beside-{owner.name}.data", owner.data.name))
    check("a `data_dir` of its own" in refusal(second), f"a gateway is refused the folder of {owner.name}")
first.kill()
second.start()
check(second.health(), "it has the folder once that is free")

(folder / "client.key").write_text(os.urandom(32).hex())
CLIENTS = 'gateway.clients = [{ name = "client", key_file = "client.key" }]\n'
KEYS, PUBLIC = ("gateway.nodes", CLIENTS + "gateway.nodes"), ('listen = "127.0.0.1', 'listen = "0.0.0.0')
said = refusal(gateway("clear", KEYS, PUBLIC))
check("http.tls" in said and "http.plaintext" in said, f"keys are not taken in the clear: {said.strip()}")
PROXIED = ("http.listen", "http.plaintext = true\nhttp.listen")
for member in gateway("loopback", KEYS), gateway("proxied", KEYS, PUBLIC, PROXIED):
    member.start()
    check(call(member.port, "/put", b"batch")[0] == 401, f"{member.name}: it starts, and wants a key")
passed()
