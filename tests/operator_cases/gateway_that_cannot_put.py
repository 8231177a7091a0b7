"""A gateway that no builder lists says so with no put, as does one whose `data_dir` fails. SIGHUP admits it."""

import signal

from fleet import Fleet
from harness import call, check, folder, output, passed, wait_for

STRANGER = output("keygen", "stranger.key")
fleet = Fleet(size=8, gateways=0)
gateway, builder = fleet.add_gateway("gateway"), fleet.builder
fleet.wait_until_ready([gateway])


def is_unready_for(cause: bytes) -> bool:
    status, body = call(gateway.port, "/health")
    return status == 206 and cause in body


builder.add_config(f'\n[builder]\ngateways = ["{STRANGER}"]\n')
builder.process.send_signal(signal.SIGHUP)
wait_for("a gateway that the builder has stopped listing answers 206", lambda: is_unready_for(b"no builder"))
config = folder / "builder.toml"
config.write_text(config.read_text().replace(STRANGER, output("keygen", "--show", "gateway.key")))
builder.process.send_signal(signal.SIGHUP)
fleet.wait_until_ready([gateway])

# A folder in the way of its next write fails that even for root.
[notes] = (gateway.data / "gateway").glob("*-*/")
(notes / "probe.new").mkdir()
check(call(gateway.port, "/put", b"batch")[0] == 200, "once it is listed, its put is confirmed with no restart")
wait_for("a gateway that cannot write to `data_dir` answers 206", lambda: is_unready_for(b"data_dir"))
(notes / "probe.new").rmdir()
fleet.wait_until_ready([gateway])
passed()
