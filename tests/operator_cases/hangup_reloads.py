"""SIGHUP takes up a renewed certificate, and a wrong file changes nothing. No signal for reloading ends a node."""

import signal
import ssl
import subprocess

from fleet import lone_node
from harness import LARKSPURD, check, folder, need, passed, start, wait_for

need("openssl")
node = lone_node(0, 4)
node.add_config('\n[http.tls]\ncertificate_file = "tls.pem"\nkey_file = "tls.key"\n')


def renew() -> str:
    command = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=node -keyout tls.key -out tls.pem"
    subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)
    return (folder / "tls.pem").read_text()


def shown() -> str | None:
    try:
        return ssl.get_server_certificate(("127.0.0.1", node.port))
    except OSError:
        return None


def errors() -> list[str]:
    return [line["message"] for line in node.log() if line["level"] == "ERROR"]


first = renew()
process = start(node.name, "node", "--config", f"{node.name}.toml", program=LARKSPURD)
wait_for("the node shows its certificate", lambda: shown() == first)
second = renew()
for number in signal.SIGUSR1, signal.SIGUSR2, signal.SIGHUP:
    process.send_signal(number)
wait_for("after SIGHUP it shows the renewed one", lambda: shown() == second)

(folder / "tls.pem").write_text(first)
process.send_signal(signal.SIGHUP)
wait_for("a certificate for another key is logged", lambda: "SIGHUP: this stays as it was" in errors())
node.add_config("[broken")
process.send_signal(signal.SIGHUP)
wait_for("so is a broken configuration", lambda: "SIGHUP: nothing is reloaded" in errors())
check(shown() == second, "and neither has changed anything")
process.terminate()
check(process.wait() == 0, "it still stops cleanly")
passed()
