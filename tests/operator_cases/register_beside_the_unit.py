"""`settlement register` reads the key and the password that systemd has given the service, from a shell beside it."""

import json
import os
import subprocess
import sys
from pathlib import Path

# The unit's paths are fixed, so the test has a /run of its own.
if "--inside" not in sys.argv:
    isolate = ["unshare", "--mount", *(["--map-root-user"] if os.geteuid() else [])]
    if subprocess.run([*isolate, "true"], capture_output=True).returncode:
        print("skipped: this needs a mount namespace")
        sys.exit(77)
    os.execvp("unshare", [*isolate, sys.executable, "-B", *sys.argv, "--inside"])

from fleet import lone_node
from harness import check, folder, output, passed

os.umask(0o077)
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
lone_node(0, 4)
config, credentials = folder / "node0.toml", Path("/run/credentials/larkspur.service")
registration = json.loads(output("settlement", "register", "--config", config))

credentials.mkdir(parents=True)
key, password = credentials / "node.key", credentials / "key-password"
password.write_text("correct horse\n")
output("keygen", key, "--from", "node0.key", "--password-file", password)
# That is how systemd's access list shows.
for file in key, password:
    file.chmod(0o440)
config.write_text(config.read_text().replace("node0.key", str(key)))
(folder / "node0.key").unlink()
check(json.loads(output("settlement", "register", "--config", config)) == registration, "it prints the same key")
passed()
