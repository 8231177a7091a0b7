"""A small Internet in network namespaces: servers, homes behind real NATs, and validators on them.

Importing this starts the test again in a namespace of its own, which has no way out. That one is
the Internet: a bridge. Every host and router is a further namespace, held by a sleeping process.
The addresses are public ones only because routers refuse to map ports on any others.
"""

import itertools
import json
import os
import shutil
import subprocess
import sys
import threading
import time
import traceback

if not os.environ.get("LARKSPUR_TEST_IS_ISOLATED"):
    isolate = ["unshare", "--net", *(["--map-root-user"] if os.geteuid() else [])]
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if not shutil.which("unshare") or subprocess.run([*isolate, "true"]).returncode:
        print("this test needs network namespaces")
        sys.exit(77)
    os.environ["LARKSPUR_TEST_IS_ISOLATED"] = "1"
    os.execvp("unshare", [*isolate, sys.executable, "-B", *sys.argv])

import by_hand
import chain_client
import fleet
from harness import LARKSPURD, folder, need, output, spawn, start

need("ip", "nsenter", "tc")
_numbers = itertools.count(2)


class Namespace:
    """A network namespace. Without `is_new` it is the Internet's, in which the test runs."""

    def __init__(self, is_new=True):
        self.pid = os.getpid()
        if is_new:
            holder = spawn(["unshare", "--net", "sh", "-c", "echo; exec sleep 900"], stdout=subprocess.PIPE)
            holder.stdout.readline()
            self.pid = holder.pid
        self.enter = ["nsenter", f"--net=/proc/{self.pid}/ns/net"]
        self.sh("ip link set lo up")

    def sh(self, script, given=None):
        subprocess.run([*self.enter, "sh", "-ec", script], input=given, text=True, check=True)

    def wire(self, device, other, other_device):
        self.sh(f"ip link add name {device} up type veth peer name {other_device} netns {other.pid}")
        other.sh(f"ip link set {other_device} up")


INTERNET = Namespace(is_new=False)
INTERNET.sh("""
ip link add name net up type bridge
ip address add 11.0.0.1/24 dev net
ip address add 2001:db8::1/64 dev net nodad
""")


def _on_the_internet(namespace, number, families):
    INTERNET.wire(f"port{number}", namespace, "wan")
    INTERNET.sh(f"ip link set port{number} master net")
    if 4 in families:
        namespace.sh(f"ip address add 11.0.0.{number}/24 dev wan; ip route add default via 11.0.0.1")
    if 6 in families:
        namespace.sh(f"ip address add 2001:db8::{number}/64 dev wan nodad; ip route add default via 2001:db8::1")


class Host(Namespace):
    """A machine for one validator. The test reaches its HTTP port over a wire of its own."""

    def __init__(self):
        super().__init__()
        self.number = next(_numbers)
        self.http = (f"10.99.{self.number}.2", 3100)
        INTERNET.wire(f"test{self.number}", self, "test")
        INTERNET.sh(f"ip address add 10.99.{self.number}.1/30 dev test{self.number}")
        self.sh(f"ip address add {self.http[0]}/30 dev test")


class Server(Host):
    """A host with public addresses of its own, in these IP families."""

    def __init__(self, *families):
        super().__init__()
        _on_the_internet(self, self.number, families)


class Home(Host):
    """A host behind a router that masquerades, and lets in only replies and what is forwarded.

    `upnp` is lines for the configuration of the router's miniupnpd; without them it runs none.
    `by_hand` and `firewall` are nftables rules, for forwarding and for what the router itself takes.
    """

    def __init__(self, upnp=None, by_hand="", firewall=""):
        super().__init__()
        self.router, self.public_ip = Namespace(), f"11.0.0.{self.number}"
        _on_the_internet(self.router, self.number, [4])
        self.router.wire("lan", self, "lan")
        self.router.sh("ip address add 192.168.1.1/24 dev lan; echo 1 >/proc/sys/net/ipv4/ip_forward")
        self.sh("ip address add 192.168.1.2/24 dev lan; ip route add default via 192.168.1.1")
        self.router.sh("nft -f -", f"""
table inet filter {{
  chain miniupnpd {{ }}
  chain prerouting_miniupnpd {{ }}
  chain postrouting_miniupnpd {{ }}
  chain input {{ type filter hook input priority 0; iifname wan meta l4proto udp drop; {firewall} }}
  chain forward {{
    type filter hook forward priority 0; policy drop
    iifname lan accept; ct state established,related accept; ct status dnat accept
  }}
  chain prerouting {{ type nat hook prerouting priority -100; jump prerouting_miniupnpd; {by_hand} }}
  chain postrouting {{ type nat hook postrouting priority 100; oifname wan masquerade; }}
}}""")
        if upnp:
            self._start_miniupnpd(upnp)

    def _start_miniupnpd(self, lines):
        name = folder / f"router{self.number}"
        name.with_suffix(".conf").write_text(f"""
ext_ifname=wan
listening_ip=lan
secure_mode=yes
uuid=00000000-0000-0000-0000-{self.number:012}
upnp_table_name=filter
upnp_nat_table_name=filter
upnp_forward_chain=miniupnpd
upnp_nat_chain=prerouting_miniupnpd
upnp_nat_postrouting_chain=postrouting_miniupnpd
{lines}
""")
        with open(name.with_suffix(".log"), "w") as log:
            options = ["-d", "-f", name.with_suffix(".conf"), "-P", name.with_suffix(".pid")]
            spawn([*self.router.enter, "miniupnpd", *options], stdout=log, stderr=log)

    def move(self):
        """Gives the router another public address, as a provider does. Nobody is told."""
        old, self.public_ip = self.public_ip, f"11.0.0.{self.number + 100}"
        self.router.sh(f"""
ip address del {old}/24 dev wan
ip address add {self.public_ip}/24 dev wan
ip route add default via 11.0.0.1
""")


class Validator(fleet.Member):
    """A member on `host`, whose configuration names no address but that of its HTTP port."""

    def __init__(self, name, host, size, boot=None, link="", command="node"):
        self.name, self.port, self.command, self.host = name, host.http, command, host
        self.adopts_archive = True
        self.api = chain_client.Node("http://{}:{}".format(*host.http), by_hand.secret)
        output("keygen", f"{name}.key")
        discovery = f"boot = {json.dumps([boot])}" if boot else 'listen = "[::]:9301"'
        # `network` makes half of its nodes the committee, and here every validator votes.
        (folder / f"{name}.toml").write_text(f"""
key_file = "{name}.key"
validator = {host.number}
data_dir = "{name}.data"
http.listen = "{host.http[0]}:{host.http[1]}"
http.plaintext = true
log.json = true
builder.open = true
{by_hand.network(2 * size)}
[link]
{link}

[discovery]
{discovery}
""")

    def start(self):
        self.adopt_archive()
        arguments = [*self.host.enter[1:], LARKSPURD, self.command, "--config", f"{self.name}.toml"]
        self.process = start(self.name, *arguments, program="nsenter")
        while not self.health():
            if self.process.poll() is not None:
                raise RuntimeError(f"{self.name} has exited with status {self.process.returncode}")
            time.sleep(0.05)

    def doctor(self):
        """Runs `larkspurd doctor`. Gives its exit status, and by check the mark and the message."""
        command = [*self.host.enter, LARKSPURD, "doctor", "--config", f"{self.name}.toml"]
        ended = subprocess.run(command, cwd=folder, capture_output=True, text=True)
        print(f"doctor, for {self.name}:\n{ended.stdout}{ended.stderr}", end="", flush=True)
        rows = [line.split(None, 2) for line in ended.stdout.splitlines()]
        return ended.returncode, {check: (mark, message) for mark, check, message in rows}

    def warnings(self, check):
        return [it["message"] for it in self.log() if it["level"] == "WARN" and it.get("check") == check]


class Slots:
    """Runs `chain` in the background, and keeps who voted "available" by each slot's deadline."""

    def __init__(self, chain):
        self.voters = []
        threading.Thread(target=self._run, args=[chain], daemon=True).start()

    def _run(self, chain):
        try:
            while True:
                self.voters.append({int(vote["validator"]) for vote in chain.run_slot() if vote["available"]})
        except Exception:
            traceback.print_exc()
            os.kill(os.getpid(), 2)

    def next(self):
        """Returns the voters of the next slot to reach its deadline, just after that."""
        count = len(self.voters)
        while len(self.voters) == count:
            time.sleep(0.02)
        return self.voters[count]

    def within(self, count, validators):
        """How many slots it takes until all `validators` vote "available" in one, up to `count`."""
        wanted = {it.host.number for it in validators}
        return next((taken for taken in range(1, count + 1) if wanted <= self.next()), None)
