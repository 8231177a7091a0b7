"""A NAT lets in every host to which a node has sent. So validators reach the node, and readers do not."""

import json

from internet import Home, Server, Slots, Validator  # isort: skip

import chain_client
from harness import about, check, folder

SIZE = 4


def voter_behind_it(has_ipv6=False):
    """If the home `has_ipv6`, nothing gets in there, and no other host has that family."""
    builder = Validator("builder", Server(4), SIZE, link="up_mbit = 100", command="builder")
    builder.start()
    boot = about(builder.port)["record"]
    servers = [Validator(f"server{n}", Server(4), SIZE, boot) for n in range(SIZE - 1)]
    host = Home()
    if has_ipv6:
        host.sh("ip address add 2001:db8:1::2/64 dev lan nodad; ip route add default via 2001:db8:1::1")
    home = Validator("home", host, SIZE, boot)
    home.host.router.sh("nft -f -", """
add set inet filter seen { type ipv4_addr; flags dynamic; }
insert rule inet filter forward iifname lan udp sport 9300 add @seen { ip daddr }
add rule inet filter prerouting iifname wan udp dport 9300 ip saddr @seen dnat ip to 192.168.1.2:9300
""")
    check(home.doctor()[1]["reachable"][0] == "FAILED", "control: before the node runs, doctor finds the port closed")

    # The first of its boot nodes is down.
    dead = Validator("dead", Server(4), SIZE)
    dead.start()
    both, config = [about(dead.port)["record"], boot], folder / "home.toml"
    dead.kill()
    config.write_text(config.read_text().replace(json.dumps([boot]), json.dumps(both)))
    for member in [*servers, home]:
        member.start()
    slots = Slots(chain_client.Chain(builder.api, [it.api for it in [*servers, home]]))
    check(slots.within(5, [home]), "control: validators get in, so it votes")
    return home, servers
