"""As in nat_by_address, but the home also has an IPv6 address, to which no boot node can send."""

from picky_nat import voter_behind_it  # isort: skip

from harness import need, passed, wait_for

need("nft")
home, _ = voter_behind_it(has_ipv6=True)
wait_for("the running node warns that strangers do not get in", lambda: home.warnings("reachable"), 45)
passed()
