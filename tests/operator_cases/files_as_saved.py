"""Keys and configurations as editors save them and as containers mount them, and results that cannot be written."""

import os
import shutil
import subprocess

from fleet import lone_node
from harness import LARKSPURD, about, check, folder, output, passed, run

os.umask(0o077)
node = lone_node(0, 4)
(folder / "password").write_text("correct horse\r\n")
public = output("keygen", "locked.key", "--from", "node0.key", "--password-file", "password")
pem = (folder / "locked.key").read_text()
for what, saved in {
    "a blank line after it": (pem + "\n").encode(),
    "spaces around its lines": "".join(f"  {line} \n" for line in pem.splitlines()).encode(),
    "a byte order mark and CRLF": pem.replace("\n", "\r\n").encode("utf-8-sig"),
    "UTF-16": pem.encode("utf-16"),
}.items():
    (folder / "saved.key").write_bytes(saved)
    check(output("keygen", "--show", "saved.key", "--password-file", "password") == public, f"a key with {what} opens")
(folder / "saved.key").write_text(pem[:100] + pem[103:])
said = run("keygen", "--show", "saved.key", "--password-file", "password").stderr.decode()
check("expected 64 hex digits" in said, f"a damaged key is not blamed on the password: {said}")

for name, encoding in ("node0.key", "utf-8-sig"), ("jwt.hex", "utf-16"), ("node0.toml", "utf-16"):
    (folder / name).write_text((folder / name).read_text(), encoding=encoding)
node.start()
check(about(node.port)["key"] == public, "a node runs on files with byte order marks")

with open("/dev/full", "w") as full:
    ended = subprocess.run([LARKSPURD, "keygen", "--show", folder / "node0.key"], stdout=full, stderr=subprocess.PIPE)
check(ended.returncode == 1 and public in ended.stderr.decode(), "a result that cannot be written is in the error")

# Only root can make a file of root's, and run a program as another user.
if os.geteuid() == 0:
    service, key = 10001, folder / "node0.key"
    program = shutil.copy(LARKSPURD, folder / "larkspurd")
    for path in folder, program:
        os.chmod(path, 0o755)
    for owner, mode, status in (0, 0o440, 0), (0, 0o444, 2), (0, 0o460, 2), (service, 0o440, 2):
        os.chown(key, owner, service)
        key.chmod(mode)
        shown = subprocess.run([program, "keygen", "--show", key], user=service, group=service, extra_groups=[])
        check(shown.returncode == status, f"a key of user {owner} with mode {mode:o} gives status {status}")
passed()
