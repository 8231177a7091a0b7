"""A node behind a NAT that keeps readers out is restarted at once. It must still say so."""

from picky_nat import voter_behind_it  # isort: skip

from harness import folder, need, passed, wait_for

need("nft")
home, _ = voter_behind_it()
wait_for("the first run warns", lambda: home.warnings("reachable"), 45)
wait_for("it has saved its view", (folder / "home.data/view.json").exists, 45)
home.kill()
before = len(home.warnings("reachable"))
home.start()
wait_for("the restarted node warns", lambda: home.warnings("reachable")[before:], 45)
passed()
