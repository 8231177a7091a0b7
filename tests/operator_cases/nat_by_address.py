"""A NAT lets in every host to which a node has sent. So validators reach it and readers do not, and it must say so."""

from picky_nat import voter_behind_it  # isort: skip

from harness import check, need, passed, wait_for

need("nft")
home, servers = voter_behind_it()
wait_for("the running node warns that strangers do not get in", lambda: home.warnings("reachable"), 45)
check(not any(it.warnings("reachable") for it in servers), "control: nodes with open ports do not")
passed()
