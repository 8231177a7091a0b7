"""A boot record that has no address is refused by name, and the firewall is not blamed."""

import subprocess

from internet import Host, Server, Validator  # isort: skip

from harness import LARKSPURD, about, check, folder, passed

# A host with no route to the Internet has no address to put in its record.
lost, host = Validator("lost", Host(), 1), Server(4)
lost.start()
Validator("node", host, 1, about(lost.port)["record"])
for command in "doctor", "node":
    ended = subprocess.run([*host.enter, LARKSPURD, command], cwd=folder, capture_output=True, text=True, timeout=60)
    is_explained = "discovery.boot[0]" in ended.stderr and "no IP address" in ended.stderr
    check(ended.returncode == 2 and is_explained, f"`{command}` says what is wrong: {ended.stderr}")
passed()
