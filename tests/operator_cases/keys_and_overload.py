"""A gateway with TLS, API keys and quotas, a builder that lists its gateways, and too many puts."""

import base64
import http.client
import os
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor

from fleet import Fleet
from harness import about, call, check, folder, need, output, passed, run, wait_for

need("openssl")
fleet = Fleet(gateways=2)
(listed, unlisted), builder = fleet.gateways, fleet.builder
largest = int(about(listed.port)["payload_bytes_max"])

make_certificate = (
    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=gateway"
    " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE -keyout tls.key -out tls.pem"
)
subprocess.run(make_certificate.split(), cwd=folder, check=True, capture_output=True)
tls = ssl.create_default_context(cafile=folder / "tls.pem")
keys = {name: os.urandom(32).hex() for name in ("rich", "poor", "quiet")}
for name, key in keys.items():
    (folder / f"{name}.key").write_text(key)

builder.add_config(f'\n[builder]\ngateways = ["{output("keygen", "--show", f"{listed.name}.key")}"]\n')
listed.add_config("""
clients = [
  { name = "rich", key_file = "rich.key" },
  { name = "poor", key_file = "poor.key", quota_mib_per_hour = 0.01 },
  { name = "quiet", key_file = "quiet.key" },
]

[http.tls]
certificate_file = "tls.pem"
key_file = "tls.key"
""")


def ask(path, body=None, authorization=None):
    """The status, the body and the Retry-After of a call to the listed gateway."""
    connection = http.client.HTTPSConnection("127.0.0.1", listed.port, timeout=150, context=tls)
    try:
        connection.request("POST" if body else "GET", path, body, {"Authorization": authorization or ""})
        answer = connection.getresponse()
        return answer.status, answer.read(), int(answer.getheader("Retry-After", 0))
    except OSError:
        return 0, b"", 0


def put(name, size):
    return ask("/put", os.urandom(size), f"Bearer {keys[name]}")


def timed(action, *arguments):
    """What `action` gives, and whether it ended before the chain's next decision."""
    before = len(fleet.chain.decisions)
    return action(*arguments), len(fleet.chain.decisions) == before


# The consensus client reaches the chain interface through the same TLS.
os.environ["SSL_CERT_FILE"] = str(folder / "tls.pem")
listed.api.uses_tls = True
listed.health = lambda: ask("/health")[0]
for member in builder, listed:
    member.kill()
    member.start()
fleet.wait_until_ready([builder, listed])
check(call(listed.port, "/health")[0] == 0, "the port speaks nothing but TLS")

check(ask("/put", b"batch")[0] == 401, "a put with no key gets 401")
check(ask("/put", bytes(largest), "Bearer " + "11" * 32)[0] == 401, "so does one with a wrong key")
check(ask("/get/0x00" + "11" * 32)[0] == 401, "and so does a get")

payload = os.urandom(8000)
(folder / "batch").write_bytes(payload)
options = ["--node", f"https://127.0.0.1:{listed.port}", "--ca", "tls.pem", "--api-key", "poor.key"]
with ThreadPoolExecutor() as pool:
    stranger = pool.submit(call, unlisted.port, "/put", b"batch")
    commitment = output("put", "batch", *options)
check(run("get", commitment, *options).stdout == payload, "`larkspur put` and `get` use the key and TLS")
password = "Basic " + base64.b64encode(f"rollup:{keys['rich']}".encode()).decode()
check(ask(f"/get/{commitment}", None, password)[:2] == (200, payload), "a key works as a URL's password")
status, _, retry_after = put("poor", 8000)
check(status == 429 and 1500 < retry_after < 2000, f"a spent quota gets 429, for {retry_after} s")

check(stranger.result()[0] == 503, "a gateway that the builder does not list gets nothing into a blob")
check(any("not in its `gateways`" in line["message"] for line in unlisted.log()), "and its log says why")
fleet.wait_slots()
(status, why), is_prompt = timed(call, unlisted.port, "/put", b"batch")
check(status == 503 and b"no builder" in why and is_prompt, "its next put is refused at once")

fleet.wait_slots()
with ThreadPoolExecutor(65) as pool:
    flood = [pool.submit(timed, put, "rich", largest // 4 - 100) for _ in range(64)]
    wait_for("puts beyond the next blobs are refused", lambda: any(it.done() for it in flood))
    check(put("quiet", 1000)[0] == 200, "another key is served meanwhile")
answers = [it.result() for it in flood]
served = [answer for answer, _ in answers if answer[0] == 200]
refused = [it for it, is_prompt in answers if it[0] == 503 and b"more is waiting" in it[1] and it[2] and is_prompt]
check(len(served) >= 8, f"{len(served)} puts, more than one blob holds, have waited and been served")
check(len(served) + len(refused) == 64, f"the other {len(refused)} got 503 at once, with Retry-After")
passed()
