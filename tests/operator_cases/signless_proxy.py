"""A gateway on loopback stands behind an nginx whose calls look like local ones. It lets in only whom it is told to."""

import by_hand
from fleet import Member
from harness import LARKSPURD, call, check, folder, free_port, need, passed, spawn, start, wait_for
from keyed import reload

need("nginx")

settings = by_hand.configure_gateway("gateway", 6, [free_port()], 'location = "archive"')
gateway, port = Member("gateway", settings, "gateway"), free_port()
config = folder / "gateway.toml"
opened = "log.json = true\n" + config.read_text()
unset = opened.replace("gateway.open = true\n", "")
config.write_text(unset)
process = start("keyless", "gateway", "--config", config, program=LARKSPURD)
wait_for("a gateway without keys has started or ended", lambda: gateway.health() or process.poll() is not None)
said = (folder / "keyless.log").read_text()
check(process.poll() == 2 and "gateway.clients" in said and "gateway.open" in said, f"it refuses to start: {said}")

config.write_text(opened)
gateway.start()
paths = "".join(f"{kind}_temp_path tmp;" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
location = f"location / {{ proxy_pass http://127.0.0.1:{gateway.port}; proxy_http_version 1.1; }}"
(folder / "nginx.conf").write_text(
    "daemon off; master_process off; pid nginx.pid; events {}"
    f"http {{ access_log off; {paths} server {{ listen 127.0.0.1:{port}; {location} }} }}"
)
spawn(["nginx", "-p", folder, "-e", "stderr", "-c", folder / "nginx.conf"])
wait_for("nginx is up", (folder / "nginx.pid").exists)
# Only a caller who has been let in learns that the commitment is malformed.
check(call(port, "/get/malformed")[0] == 400, "with `gateway.open` the proxied call is let in")
reload(gateway, "gateway.clients", unset)
check(call(port, "/get/malformed")[0] == 401, "and once that is taken back, it gets 401")
passed()
