"""A gateway's host has no IPv6 (`ipv6.disable=1`). A validator that has only IPv6 joins. Puts and gets go on.

A seccomp filter gives the gateway and `get` what such a kernel gives: EAFNOSUPPORT from socket(AF_INET6).
With the argument `control` the filter is the same, and the newcomer has IPv4.
"""

import os
import subprocess
import sys

from internet import Server, Slots, Validator

# isort: split
import by_hand
from chain_client import Chain
from fleet import Member, each
from harness import LARKSPURD, about, call, check, folder, need, output, passed, start, wait_for
from rollup import NEVER_PUT

NO_IPV6 = r"""
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char **words) {
    struct sock_filter code[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_socket, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 16), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AF_INET6, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EAFNOSUPPORT), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    struct sock_fprog filter = {6, code};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) return 99;
    return execv(words[1], words + 1);
}
"""
need("cc")
(folder / "no-ipv6.c").write_text(NO_IPV6)
subprocess.run(["cc", "-o", "no-ipv6", "no-ipv6.c"], cwd=folder, check=True)
without_ipv6 = [folder / "no-ipv6", LARKSPURD]

SIZE = 7
builder = Validator("builder", Server(4, 6), SIZE, link="up_mbit = 100", command="builder")
builder.start()
boot = about(builder.port)["record"]
nodes = [Validator(f"node{n}", Server(4, 6), SIZE, boot) for n in range(SIZE - 1)]
newcomer = Validator("newcomer", Server(4 if "control" in sys.argv else 6), SIZE, boot)
each(Validator.start, nodes)
chain = Chain(builder.api, [it.api for it in nodes])
slots = Slots(chain)

gateway = Member("gateway", by_hand.configure_gateway("gateway", 2 * SIZE, [0], ""), "gateway")
config, node_url = folder / "gateway.toml", "http://{}:{}".format(*nodes[0].port)
config.write_text(config.read_text().replace("http://127.0.0.1:0", node_url))
output("adopt-archive", "--config", config)
gateway.process = start("gateway", LARKSPURD, "gateway", "--config", config, program=without_ipv6[0])
wait_for("the gateway answers", gateway.health)
chain.add(gateway.api)
wait_for("it is ready", lambda: gateway.health() == 200)
status, commitment = call(gateway.port, "/put", os.urandom(500))
check(status == 200, "a put is confirmed")

newcomer.start()
chain.change_validators(chain.next_number + 1, [it.api for it in [*nodes, newcomer]])
chain.add(newcomer.api)
wait_for(
    "the gateway has heard of the newcomer",
    lambda: b'"validator":"%d"' % newcomer.host.number in call(gateway.port, "/v1/peers")[1],
)
slots.next()

first = chain.next_number
put, unknown = each(lambda it: call(gateway.port, *it), [("/put", os.urandom(500)), (NEVER_PUT,)])
read = ["get", "--slot", str(int.from_bytes(commitment[3:11])), "--node", node_url, "--timeout", "10"]
ended = subprocess.run([*without_ipv6, *read], capture_output=True)
print("accepted:", {slot: bool(it["accepted"]) for slot, it in chain.decisions.items() if int(slot) >= first - 1})
print("put:", put[0], put[1] if put[0] != 200 else "", "\nnever put:", *unknown)
print("get --slot:", ended.returncode, ended.stderr.decode().strip())
print("health:", gateway.health(), "unsure_slots:", gateway.metric("gateway_unsure_slots"))
print("the gateway's log ends:", *(folder / "gateway.log").read_text().splitlines()[-3:], sep="\n")
check((put[0], unknown[0], ended.returncode) == (200, 404, 0), "THE POINT: puts, 404s and reads go on")
passed()
