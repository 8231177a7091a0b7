"""A node whose discovery listens in one IP family still meets the peers that have only the other."""

from paths import Network  # isort: skip

from harness import folder, passed, wait_for
from internet import Server

builder, *hosts = [Server(*families) for families in [(4, 6), (4, 6), (4, 6), (4, 6), (4,), (6,)]]
network = Network(builder, hosts)
in_ipv4, in_ipv6 = network.nodes[1:3]
for node, listen in (in_ipv4, "0.0.0.0:9301"), (in_ipv6, f"[2001:db8::{in_ipv6.host.number}]:9301"):
    with open(folder / f"{node.name}.toml", "a") as config:
        config.write(f'listen = "{listen}"\n')
network.run()
for node in in_ipv4, in_ipv6:
    wait_for(f"{node.name} knows the builder and the four others", lambda: node.metric("peers") == 5)
passed()
