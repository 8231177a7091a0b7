"""A key is kept under a password, which comes from a file or from systemd. A careless file is refused."""

import os
import subprocess

from fleet import lone_node
from harness import LARKSPURD, about, check, folder, need, output, passed, run

need("openssl")
os.umask(0o077)
node = lone_node(0, 4)
config, key, password = (folder / name for name in ("node0.toml", "node0.key", "node.password"))
password.write_text("correct horse\n")


def openssl(*arguments):
    return subprocess.run(["openssl", *arguments], cwd=folder, capture_output=True, check=True).stdout


def public_by_openssl(file):
    encoded = openssl("pkey", "-in", file, "-passin", "file:node.password", "-pubout", "-outform", "der")
    return "0x" + encoded[-32:].hex()


def check_refused(what, *words):
    ended = subprocess.run([LARKSPURD, "node", "--config", config], capture_output=True, text=True, timeout=60)
    line = ended.stderr.strip()
    check(ended.returncode == 2 and all(word in line for word in words), f"{what} is refused: {line}")


def key_of_running_node(**options):
    node.start(**options)
    shown = about(node.port)["key"]
    node.kill()
    return shown


public, plain = output("keygen", "--show", key), key.read_text().strip()[2:]
key.rename(folder / "plain.key")
check(output("keygen", key, "--from", "plain.key", "--password-file", password) == public, "a key gets a password")
check(plain not in key.read_text() and run("keygen", "--show", key).returncode == 2, "and is no use without it")
check(public_by_openssl(key) == public, "openssl reads it")
openssl("genpkey", "-algorithm", "ed25519", "-aes256", "-pass", "file:node.password", "-out", "other.key")
check(output("keygen", "--show", "other.key", "--password-file", password) == public_by_openssl("other.key"),
      "and a key from openssl is read too")
check_refused("a node with no password", "key_password_file")

credentials = folder / "credentials"
credentials.mkdir()
(credentials / "key-password").write_text("correct horse")
(credentials / "key-password").chmod(0o440)
environment = {**os.environ, "CREDENTIALS_DIRECTORY": str(credentials)}
check(key_of_running_node(env=environment) == public, "a node takes the password from a systemd credential")
config.write_text('key_password_file = "node.password"\n' + config.read_text())
check(key_of_running_node() == public, "or from a file")

for file, mode in (key, 0o640), (key, 0o604), (password, 0o644):
    file.chmod(mode)
    check_refused(f"{file.name} with mode {mode:o}", "chmod 600", file.name)
    file.chmod(0o600)
password.write_text("wrong horse\n")
check_refused("a wrong password", "password is wrong")
(folder / "plain.key").replace(key).chmod(0o644)
check_refused("a plain key that others can read", "chmod 600")
passed()
