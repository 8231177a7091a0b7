"""Hosts have several addresses, which come and go, and one may bind any. Sockets answer from where they are asked."""

import socket
import struct

from paths import Network  # isort: skip

from harness import check, passed, wait_for
from internet import Home, Server

COOKIE_REQUEST = struct.pack("<BB8sBIHH", 1, 1, bytes(8), 13, 0, 0, 1)
PATH_PROBE = (b"larkspur/path/1?" + bytes(16) + struct.pack("<H", 64)).ljust(64, b"\0")
SECOND, LATE, SPARE = "11.0.0.201", "11.0.0.202", "11.0.0.203"


def answers(ip: str, port: int = 9300) -> bool:
    """Whether a reader at the protocol's port, or a prober at discovery's, is answered from the address it asks."""
    with socket.socket(socket.AF_INET6 if ":" in ip else socket.AF_INET, socket.SOCK_DGRAM) as asker:
        asker.settimeout(0.5)
        asker.connect((ip, port))
        try:
            asker.send(COOKIE_REQUEST if port == 9300 else PATH_PROBE)
            return bool(asker.recv(2000))
        except OSError:
            return False


boot, late, plain = Server(4), Server(4), Server(4, 6)
boot.sh(f"ip address add {SECOND}/24 dev wan")
plain.sh(f"ip address add {SPARE}/24 dev wan; ip address add 2001:db8::203/64 dev wan nodad")
cloud = Home(by_hand="iifname wan udp dport 9300-9301 dnat ip to 192.168.1.2;")
for host in cloud, late:
    host.sh("echo 1 >/proc/sys/net/ipv4/ip_nonlocal_bind")
links = {host: f'public_ip = "{ip}"' for host, ip in [(boot, SECOND), (late, LATE), (cloud, cloud.public_ip)]}
network = Network(Server(4), [boot, late, plain, cloud], links)
slots = network.run()

late.sh(f"ip address add {LATE}/24 dev wan")
members = [network.builder, *network.nodes]
wait_for("a boot node on a second address introduces everybody", lambda: all(it.metric("peers") == 4 for it in members))
check(slots.within(8, network.nodes), "all vote, also where `public_ip` is on no interface and any bind succeeds")
check(not network.nodes[3].metric('dropped_total{cause="send_refused"}'), "and nothing that that node sends is refused")
for port in 9300, 9301:
    wait_for(f"port {port} answers from an address that came after the start", lambda: answers(LATE, port), 30)
for ip in f"11.0.0.{plain.number}", SPARE, f"2001:db8::{plain.number}", "2001:db8::203":
    wait_for(f"a reader is answered from {ip}, which no setting names", lambda: answers(ip), 30)

late.sh(f"ip address del {LATE}/24 dev wan")
for port in 9300, 9301:
    wait_for(f"without it, port {port} answers from the first", lambda: answers(f"11.0.0.{late.number}", port), 30)
late.sh(f"ip address add {LATE}/24 dev wan")
wait_for("and discovery follows when it is back", lambda: answers(LATE, 9301), 30)
passed()
