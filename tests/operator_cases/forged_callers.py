"""A stranger calls on a boot node with records that name an honest informant's number and address.

A node with a thin view is referred to them. It must go on asking the true informant.
"""

import contextlib
import json
import time

from harness import about, folder, need, passed, wait_for

need(modules=["Crypto", "cryptography"])

from chain_client import validator_set
from fleet import Member, each, lone_node
from stranger import Session

SIZE, NETWORKS = 6, 60
boot, others = lone_node(SIZE, SIZE), [lone_node(n, SIZE) for n in range(2, SIZE)]
each(Member.start, [boot, *others])
record = about(boot.port)["record"]
(folder / "others.json").write_text(json.dumps([about(it.port)["contact"] for it in others]))
line = f"boot = {json.dumps([record])}"
newcomer, informant = lone_node(0, SIZE, line), lone_node(1, SIZE, f'{line}\npeers_file = "others.json"')
each(Member.start, [newcomer, informant])
validators = validator_set(0, [it.api for it in [newcomer, informant, *others]])
each(lambda member: member.api.join(lambda: ([validators], [])), [newcomer, informant])
wait_for("the newcomer has found the informant", lambda: newcomer.metric("peers"))

port = int(about(informant.port)["contact"]["address"].split(":")[1])
entries = {b"ip": bytes([127, 0, 0, 1]), b"larkspur": (1).to_bytes(4) + port.to_bytes(2)}
for network in range(1, NETWORKS + 1):
    with contextlib.suppress(TimeoutError):
        Session(record, own_ip=f"127.{network}.0.1", entries=entries)
# Two sweeps of a thin view, after which it has asked the boot node for its callers.
time.sleep(26)

each(lambda member: member.api.join(lambda: ([validators], [])), others)
wait_for("the informant knows the others", lambda: informant.metric("peers") >= SIZE - 1)
wait_for("and the newcomer finds them", lambda: newcomer.metric("peers") >= SIZE - 1, 100)
passed()
