"""As `host_behind`, for a validator's gateway that has its own record in `discovery.boot`, beside a true boot node.

Discovery listens on a wildcard address, as it does by default.
"""

import json
import os
import re
import subprocess
import threading

from fleet import Fleet
from harness import LARKSPURD, about, call, check, folder, need, passed, wait_for
from rollup import NEVER_PUT, get_all, put_batches
from upsets import start_with_clock

LAG_S = 20
need("faketime")
fleet = Fleet(size=8, gateways=2)
chain, behind = fleet.chain, fleet.gateways[1]


def late(tell):
    def tell_late(member, slot):
        if member is not behind.api:
            return tell(member, slot)
        timer = threading.Timer(LAG_S, tell, [member, slot])
        timer.daemon = True
        timer.start()

    return tell_late


config = folder / f"{behind.name}.toml"
boot = [about(it.port)["record"] for it in [fleet.builder, behind]]
text = config.read_text().replace('[discovery]\nlisten = "127.0.0.1', '[discovery]\nlisten = "0.0.0.0')
config.write_text(re.sub(r"boot = .*", f"boot = {json.dumps(boot)}", text))
chain.announce, chain.tell_decisions = late(chain.announce), late(chain.tell_decisions)
behind.kill()
start_with_clock(behind, -LAG_S)
fleet.join([behind])
fleet.wait_slots(3)
wait_for("it denies what was never put", lambda: call(behind.port, NEVER_PUT)[0] == 404)
answers = get_all(behind, put_batches(fleet.gateways[0], 4))
doctor = ["faketime", "-f", f"-{LAG_S}", LARKSPURD, "doctor", "--config", config]
environment = {**os.environ, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
ended = subprocess.run(doctor, capture_output=True, text=True, env=environment)
print(f"{ended.stdout}doctor: status {ended.returncode}")
check(answers.keys() <= {200, 503}, f"THE POINT: it denies no confirmed put: {answers}")
check(ended.returncode == 1, "doctor finds that the clock is wrong")
passed()
