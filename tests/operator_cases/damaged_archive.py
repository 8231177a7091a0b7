"""Archives rot while nobody reads them. What custodians still have is mended, and the rest is reported."""

import json
import shutil

from fleet import Fleet, each
from harness import call, check, passed, run, wait_for
from rollup import check_served, get_all, objects, put_batches, slots_of

fleet = Fleet(gateways=0, custody_s=48)
gateways = flipped, emptied, mirror = [
    fleet.add_gateway("flipped"),
    fleet.add_gateway("emptied"),
    fleet.add_gateway("mirror", more="everything = true"),
]
fleet.wait_until_ready(gateways)
own, others = each(lambda gateway: put_batches(gateway, 16), [flipped, emptied])
wait_for("the mirror has copied them", lambda: len(objects(mirror, "payloads/*/*")) == 32)
fleet.wait_slots()


def flip(paths):
    for path in paths:
        if content := path.read_bytes():
            path.write_bytes(bytes([content[0] ^ 1]) + content[1:])


# Two gateways are restarted as well, so that they cannot go by what they remember.
for gateway in flipped, mirror:
    gateway.kill()
    flip(objects(gateway))
    gateway.start()
fleet.join([flipped, mirror])
emptied.archive.rename(emptied.archive.with_suffix(".gone"))
shutil.rmtree(emptied.archive.with_suffix(".gone"))

slot = slots_of(own | others)[-1]
read = ["get", "--slot", slot, "--timeout", 3, "--node", f"127.0.0.1:{fleet.nodes[0].port}"]
wait_for("custody has ended", lambda: run(*read).returncode == 1)
check_served(flipped, own, "after a bit was flipped in every object")
check_served(emptied, others, "after the archive was removed under its gateway")
check_served(mirror, own | others, "by the mirror")
check(emptied.health() == 206, "an archive that was removed counts as another one")
check(run("adopt-archive", "--config", "emptied.toml").returncode == 0, "until the operator adopts it")
fleet.wait_until_ready([emptied])
for gateway in gateways:
    mended, (status, health) = gateway.metric("gateway_mended_total"), call(gateway.port, "/health")
    check(mended > 0 and status == 200, f"{gateway.name} shows the mending: {mended:.0f} times, and {health!r}")
check(call(flipped.port, f"/proof/{next(iter(own))}")[0] == 200, "and a proof can still be made")

segments = objects(flipped, f"blobs/{slots_of(own)[0]}/0")
flip(segments)
wait_for("damage that is beyond mending shows unasked", lambda: flipped.metric("gateway_damaged_slots") == 1)
health = json.loads(call(flipped.port, "/health")[1])
check(health["code"] == 206 and "damaged" in health["message"], f"in the health too: {health['message']}")
flip(segments)
wait_for("until the object is restored from a backup", lambda: flipped.health() == 200)
check(get_all(flipped, own) == {200: len(own)}, "and is served again")
passed()
