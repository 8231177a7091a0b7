"""A consensus client reaches its node through nginx, with its default settings. Each event comes by itself."""

import http.client
import ssl
import subprocess

from fleet import Fleet
from harness import check, folder, free_port, need, passed, spawn, wait_for

need("nginx", "openssl")
fleet = Fleet(size=4, gateways=0, meet_first=True)
node, port = fleet.nodes[0], free_port()
command = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=proxy -addext subjectAltName=IP:127.0.0.1"
subprocess.run([*command.split(), "-keyout", "tls.key", "-out", "tls.pem"], cwd=folder, check=True, capture_output=True)
paths = "".join(f"{kind}_temp_path tmp; " for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
(folder / "nginx.conf").write_text(f"""
daemon off; master_process off; pid nginx.pid; events {{}}
http {{
  access_log off; {paths} ssl_certificate tls.pem; ssl_certificate_key tls.key;
  server {{ listen 127.0.0.1:{port} ssl; location / {{ proxy_pass http://127.0.0.1:{node.port}; }} }}
}}""")
spawn(["nginx", "-p", folder, "-e", "stderr", "-c", folder / "nginx.conf"])
wait_for("nginx is up", (folder / "nginx.pid").exists)

# A proxy that buffers passes nothing on until it has 4 KB, which takes some ten slots.
trust = ssl.create_default_context(cafile=folder / "tls.pem")
connection = http.client.HTTPSConnection("127.0.0.1", port, context=trust, timeout=60)
connection.request("GET", "/chain/v1/events?topics=verdict", headers={"Authorization": f"Bearer {node.api.token()}"})
stream = connection.getresponse()
batches = [stream.read1().count(b"event: verdict") for _ in range(3)]
check(stream.status == 200 and max(batches) == 1, f"no verdict waits for the next: they come in batches of {batches}")
passed()
