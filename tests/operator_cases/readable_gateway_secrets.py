"""A secret that every user of the host can read is refused. One that a group shares is taken."""

import os
import subprocess

import by_hand
from fleet import Member
from harness import LARKSPURD, check, folder, passed, start, wait_for

gateway = Member("gateway", by_hand.configure_gateway("gateway", 6, [1], 'location = "archive"'), "gateway")
config = folder / "gateway.toml"
clients = 'gateway.clients = [{ name = "client", key_file = "client.hex" }]'
config.write_text(config.read_text().replace("gateway.open = true", clients))
(folder / "client.hex").write_text(os.urandom(32).hex())


def check_refused(name: str) -> None:
    (folder / name).chmod(0o644)
    for verb in ("gateway", "doctor"):
        command = [LARKSPURD, verb, "--config", config.name]
        ended = subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=60, check=False)
        said = ended.stdout + ended.stderr
        check(ended.returncode == 2 and name in said and "chmod o-rw" in said, f"{verb} refuses {name} with mode 644")
    (folder / name).chmod(0o440)


check_refused("jwt.hex")
check_refused("client.hex")
process = start(gateway.name, "gateway", "--config", config.name, program=LARKSPURD)
wait_for("it starts with secrets that a group can read", gateway.health)
process.kill()
process.wait()

request = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=gateway -keyout tls.key -out tls.pem"
subprocess.run(request.split(), cwd=folder, check=True, capture_output=True)
config.write_text('http.tls = { certificate_file = "tls.pem", key_file = "tls.key" }\n' + config.read_text())
check_refused("tls.key")
passed()
