"""What processes and the kernel have used so far, from /proc."""

import contextlib
import os
from collections import defaultdict
from pathlib import Path

Usage = dict[str, float]
TICK_MS = 1000 / os.sysconf("SC_CLK_TCK")


def _times_ms(stat: Path) -> tuple[float, float]:
    user, system = stat.read_text().rsplit(")", 1)[1].split()[11:13]
    return int(user) * TICK_MS, int(system) * TICK_MS


def _field(path: Path, name: str) -> int:
    return next(int(line.split()[1]) for line in path.read_text().splitlines() if line.startswith(f"{name}:"))


def of_process(pid: int) -> Usage:
    """Processor time in all, in the kernel and by thread's name, and the bytes that went to disk."""
    process = Path(f"/proc/{pid}")
    user, system = _times_ms(process / "stat")
    used = defaultdict(float, cpu_ms=user + system, kernel_ms=system, written=_field(process / "io", "write_bytes"))
    for task in process.glob("task/*"):
        with contextlib.suppress(OSError):
            name = "main" if task.name == str(pid) else (task / "comm").read_text().strip().rstrip("-0123456789")
            used[f"thread {name}"] += sum(_times_ms(task / "stat"))
    return used


def peak_mb(pid: int) -> int:
    return _field(Path(f"/proc/{pid}/status"), "VmHWM") * 1024 // 10**6


def of_network() -> Usage:
    """The bytes on this namespace's loopback, and the datagrams that its sockets had no room for."""
    loopback = Path("/proc/net/dev").read_text().split("lo:")[1].split()
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Udp:")
    return {"bytes": int(loopback[0]), "drops": int(values[names.index("RcvbufErrors")])}


def between(before: list[Usage], after: list[Usage]) -> Usage:
    """What several processes have used together between two readings."""
    used: Usage = defaultdict(float)
    for old, new in zip(before, after):
        for name, value in new.items():
            used[name] += value - old.get(name, 0)
    return used


def per_mb(used: Usage, mb: float) -> dict[str, object]:
    """`used` for each of so many MB. Times are in ms, and bytes in MB."""
    threads = {name[7:]: round(ms / mb, 1) for name, ms in used.items() if name[:7] == "thread " and ms / mb >= 0.1}
    times = {name: round(used[name] / mb, 1) for name in ("cpu_ms", "kernel_ms")}
    moved = {name: round(used[name] / mb / 1e6, 2) for name in ("sent", "received", "written") if used.get(name)}
    return {**times, "threads": threads, **moved}


def quantiles(values: list[float]) -> dict[str, float]:
    ordered, shares = sorted(values), {"p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1}
    last = len(ordered) - 1
    return {name: round(ordered[min(last, int(share * len(ordered)))]) for name, share in shares.items() if ordered}
