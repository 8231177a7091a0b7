"""The chain rejects a blob that the gateway's own node found available. No put is confirmed in it."""

import os
from concurrent.futures import ThreadPoolExecutor

from fleet import Fleet
from harness import call, check, passed, run

fleet = Fleet()
gateway, payload = fleet.gateways[0], os.urandom(5000)
fleet.wait_slots()
quorum, fleet.chain.quorum = getattr(fleet.chain, "quorum", None), len(fleet.nodes) + 1
rejected = fleet.slots_run
put = ThreadPoolExecutor().submit(call, gateway.port, "/put", payload)
fleet.wait_slots()
fleet.chain.quorum = quorum

check(gateway.ask(f"/chain/v1/verdicts/{rejected}")[1]["ground"], 'the gateway\'s node said "available"')
status, commitment = put.result()
check(status == 200 and int.from_bytes(commitment[3:11]) > rejected, "the put is confirmed in a later slot")
check(call(gateway.port, f"/get/0x{commitment.hex()}") == (200, payload), "and reads back")
earlier = commitment[:3] + rejected.to_bytes(8) + commitment[11:]
check(call(gateway.port, f"/get/0x{earlier.hex()}")[0] == 404, "the rejected slot holds nothing")
read = ["get", "--slot", rejected, "--node", f"127.0.0.1:{gateway.port}"]
ended = run(*read)
check(ended.returncode == 1 and b"accepted no blob" in ended.stderr and not ended.stdout, "nor does `get` read it")
check(run(*read, "--any-header").stdout, "unless it is told to take any header")
passed()
