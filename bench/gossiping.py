"""The same delivery by gossipsub: a process for each validator, which syncs the whole blob to disk."""

import os
import subprocess
import time
from pathlib import Path

import usage
from case import Case
from harness import folder, free_port, spawn
from slots import sleep_until

GOSSIP = os.environ.get("GOSSIP", str(Path(__file__).resolve().parent / "gossip/target/release/gossip"))


def run(case: Case) -> dict[str, object]:
    size, count = int(case.capacity_bytes * case.fill), case.validators - case.dead
    ports, genesis = [str(free_port()) for _ in range(count + 1)], int(time.time()) + 6
    plan = f"--bytes {size} --genesis-ms {genesis * 1000} --slot-ms {case.slot_ms} --slots {case.measured.stop}".split()
    peers = [
        spawn([GOSSIP, *plan, "--number", str(number), "--ports", ",".join(ports)], cwd=folder, stdout=subprocess.PIPE)
        for number in range(count + 1)
    ]
    readings = []
    for number in (case.measured.start, case.measured.stop):
        sleep_until(genesis + number * case.slot_ms / 1000 - 0.1)
        readings.append([usage.of_process(peer.pid) for peer in peers[1:]] + [usage.of_network()])
    peak = max(usage.peak_mb(peer.pid) for peer in peers[1:])
    lines = [line.split() for peer in peers for line in peer.communicate()[0].splitlines()]
    times = [float(ms) for slot, ms in lines if int(slot) in case.measured]
    used, mb = usage.between(*readings), count * case.slots * size / 1e6
    return {
        "on_disk": f"{len(times)}/{count * case.slots}",
        "on_disk_ms": usage.quantiles(times),
        "validator": usage.per_mb(used | {"received": used["bytes"]}, mb) | {"peak_mb": peak},
    }
