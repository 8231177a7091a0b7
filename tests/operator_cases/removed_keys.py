"""A reload closes all that a removed API key has open, and nothing else. A builder's emptied list admits nobody."""

import http.client
import socket
import ssl
import time

from fleet import Fleet
from harness import about, check, folder, need, passed
from keyed import KeyedGateway, offering_key, reload

need("openssl")
fleet = Fleet(size=4, gateways=0, meet_first=True)
gateway = KeyedGateway(fleet, ["stays", "leaked"])


def is_closed(connection: socket.socket) -> bool:
    give_up = time.monotonic() + 30
    try:
        while connection.recv(1 << 16):
            if time.monotonic() > give_up:
                return False
    except ConnectionError:
        pass
    return True


gateway.put("stays", b"before", "?namespace=ours")
streams = {client: gateway.open(client, "/v1/namespaces/ours/stream?from=0") for client in gateway.keys}
check(all(status == 200 for status, _ in streams.values()), "each key has a stream")
# A proxy brings several keys on one connection.
shared = http.client.HTTPConnection("127.0.0.1", gateway.port)
for client, path in ("stays", "slots/0"), ("leaked", "stream?from=0"):
    shared.request("GET", f"/v1/namespaces/ours/{path}", headers={"Authorization": f"Bearer {gateway.keys[client]}"})
    shared.getresponse().read(None if client == "stays" else 0)

reload(gateway, "gateway.clients", gateway.config_for(["stays"]))
check(is_closed(streams["leaked"][1]), "the removed key's stream is closed")
check(is_closed(shared.sock), "so is one on a connection that another key had used")
later = gateway.put("stays", b"after", "?namespace=ours").encode()
check(any(later in line for line in streams["stays"][1].makefile("rb")), "the other key's stream goes on")

key, tls = offering_key("last")
plain, port = (folder / "builder.toml").read_text(), int(about(fleet.builder.port)["contact"]["address"].split(":")[1])


def renew(context: ssl.SSLContext) -> int:
    connection = http.client.HTTPSConnection("127.0.0.1", port, context=context)
    connection.request("PUT", f"/offers/1/0x{'00' * 32}")
    return connection.getresponse().status


reload(fleet.builder, "builder.gateways", plain)
check(renew(tls) == 404, "a builder that has never had a list stays open")
reload(fleet.builder, "builder.gateways", f'builder.gateways = ["{key}"]\n{plain}')
check(renew(tls) == 404, "a listed gateway is let in")
reload(fleet.builder, "builder.gateways", plain)
check(renew(tls) == 401, "and is refused once the list is empty")
passed()
