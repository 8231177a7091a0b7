"""A gateway without keys stands behind an nginx that speaks HTTP/1.1 and adds no header. It must let nobody in."""
# known bug outside-8: FAILED: the proxied call gets 401 (it got 400)

import by_hand
from fleet import Member
from harness import call, check, folder, free_port, need, passed, spawn, wait_for

need("nginx")

settings = by_hand.configure_gateway("gateway", 6, [free_port()], 'location = "archive"')
gateway, port = Member("gateway", settings, "gateway"), free_port()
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
status, _ = call(port, "/get/malformed", headers={"Host": "gateway.example"})
check(status == 401, f"the proxied call gets 401 (it got {status})")
passed()
