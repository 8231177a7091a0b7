"""Stand-ins for a home's router that can be slow, deaf or picky, as a real one cannot be made to be.

The test's own namespace is the router, and `home` is the host behind it.
"""

import re
import socket
import struct
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from internet import INTERNET, Host, Validator  # isort: skip

from harness import about

ROUTER, PUBLIC = "192.168.1.1", "11.7.7.7"
SERVICE = "urn:schemas-upnp-org:service:WANIPConnection:1"
ARGUMENTS = "RemoteHost ExternalPort Protocol InternalPort InternalClient Enabled PortMappingDescription LeaseDuration"

home = Host()
INTERNET.wire("lan", home, "lan")
INTERNET.sh(f"ip address add {ROUTER}/24 dev lan")
home.sh(f"ip address add 192.168.1.2/24 dev lan; ip route add default via {ROUTER}")
node = Validator("node", home, 1)


def is_mapped() -> bool:
    """Whether the node gives out the router's public address."""
    return PUBLIC in about(node.port)["contact"]["address"]


class Pcp:
    """A router that speaks PCP alone. As RFC 6887, 11.3 says, a mapping belongs to its nonce."""

    def __init__(self) -> None:
        self.deaf_until, self.refusals = 0.0, 0
        self.asked_at: dict[bytes, list[float]] = {}
        self.mappings: dict[bytes, tuple[bytes, float]] = {}
        self.port = socket.socket(type=socket.SOCK_DGRAM)
        self.port.bind((ROUTER, 5351))
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self) -> None:
        while True:
            request, asker = self.port.recvfrom(2000)
            if time.monotonic() >= self.deaf_until:
                self.port.sendto(self._answer(request, time.monotonic()), asker)

    def _answer(self, request: bytes, now: float) -> bytes:
        if request[0] != 2:
            return struct.pack(">BBxBII12x", 2, 128 | request[1], 1, 1800, int(now))
        lifetime, nonce, port = int.from_bytes(request[4:8], "big"), request[24:36], request[40:42]
        self.asked_at.setdefault(port, []).append(now)
        owner, ends = self.mappings.get(port, (nonce, 0.0))
        is_refused = owner != nonce and now < ends
        self.refusals += is_refused
        if not is_refused:
            self.mappings[port] = nonce, now + lifetime
        head = struct.pack(">BBxBII12x", 2, 129, 2 * is_refused, lifetime, int(now))
        return head + request[24:42] + port + bytes(10) + b"\xff\xff" + socket.inet_aton(PUBLIC)


class NatPmp(Pcp):
    """A router that speaks NAT-PMP alone, and loses every request until `deaf_s` after the first."""

    def __init__(self, deaf_s: float) -> None:
        self.deaf_s = deaf_s
        super().__init__()

    def _serve(self) -> None:
        while True:
            request, asker = self.port.recvfrom(2000)
            self.deaf_until = self.deaf_until or time.monotonic() + self.deaf_s
            if time.monotonic() < self.deaf_until:
                continue
            head = struct.pack(">xBHI", 128 | request[1], request[0] != 0, int(time.monotonic()))
            if request[0] != 0:
                self.port.sendto(head, asker)
            elif request[1] == 0:
                self.port.sendto(head + socket.inet_aton(PUBLIC), asker)
            else:
                self.port.sendto(head + request[4:12], asker)


class Upnp(BaseHTTPRequestHandler):
    """A UPnP router that takes two seconds to answer a search, and grants only permanent mappings."""

    mappings: set[str] = set()

    @classmethod
    def start(cls) -> None:
        searches = socket.socket(type=socket.SOCK_DGRAM)
        searches.bind(("", 1900))
        group = socket.inet_aton("239.255.255.250") + socket.inet_aton(ROUTER)
        searches.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, group)
        answer = f"HTTP/1.1 200 OK\r\nST: {SERVICE}\r\nLOCATION: http://{ROUTER}:5000/root\r\n\r\n".encode()

        def answer_searches() -> None:
            while True:
                threading.Timer(2, searches.sendto, [answer, searches.recvfrom(2000)[1]]).start()

        for task in answer_searches, ThreadingHTTPServer((ROUTER, 5000), cls).serve_forever:
            threading.Thread(target=task, daemon=True).start()

    def do_GET(self) -> None:
        if self.path == "/root":
            urls = "<SCPDURL>/actions</SCPDURL><controlURL>/control</controlURL>"
            service = f"<service><serviceType>{SERVICE}</serviceType>{urls}</service>"
            return self._reply(200, f"<root><device><serviceList>{service}</serviceList></device></root>")
        actions = ""
        for action, count in ("AddPortMapping", 8), ("DeletePortMapping", 3):
            names = ARGUMENTS.split()[:count]
            listed = "".join(f"<argument><name>New{name}</name><direction>in</direction></argument>" for name in names)
            actions += f"<action><name>{action}</name><argumentList>{listed}</argumentList></action>"
        self._reply(200, f"<scpd><actionList>{actions}</actionList></scpd>")

    def do_POST(self) -> None:
        action = self.headers["SOAPAction"].strip('"').split("#")[1]
        given = dict(re.findall(r"<New(\w+)>([^<]*)<", self.rfile.read(int(self.headers["Content-Length"])).decode()))
        address = f"<NewExternalIPAddress>{PUBLIC}</NewExternalIPAddress>"
        status, body = 200, f'<u:{action}Response xmlns:u="{SERVICE}">{address}</u:{action}Response>'
        if action == "AddPortMapping" and given["LeaseDuration"] != "0":
            error = "<UPnPError><errorCode>725</errorCode><errorDescription>no</errorDescription></UPnPError>"
            status, body = 500, f"<s:Fault><detail>{error}</detail></s:Fault>"
        elif action == "AddPortMapping":
            self.mappings.add(given["ExternalPort"])
        elif action == "DeletePortMapping":
            self.mappings.discard(given["ExternalPort"])
        envelope = 'xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"'
        self._reply(status, f"<s:Envelope {envelope}><s:Body>{body}</s:Body></s:Envelope>")

    def _reply(self, status: int, text: str) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    def log_message(self, format: str, *args: object) -> None:
        pass
