"""A burst of durable puts comes while the store answers no read. Their payloads do not pile up in memory."""

import os
import re
import threading
from pathlib import Path

import by_hand
from bucket import Answer, Bucket
from fleet import Member, each
from harness import call, check, free_port, passed

PUTS, PAYLOAD_MB = 150, 2


class StallingBucket(Bucket):
    works = threading.Event()

    def _get(self, key: str, prefix: str) -> Answer:
        self.works.wait()
        return super()._get(key, prefix)


by_hand.GRID = 128
bucket = StallingBucket()
bucket.works.set()
port = by_hand.configure_gateway("gateway", 4, [free_port()], 'location = "s3://bucket/archive"')
gateway = Member("gateway", port, "gateway")
gateway.start()


def peak_mb() -> int:
    [kilobytes] = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{gateway.process.pid}/status").read_text())
    return int(kilobytes) // 1000


def put(_: int) -> int:
    return int(call(port, "/v1/puts", os.urandom(8).ljust(PAYLOAD_MB * 1_000_000))[0])


check(put(0) == 202, "a durable put gets 202")
before = peak_mb()
bucket.works.clear()
threading.Timer(8, bucket.works.set).start()
statuses = each(put, range(PUTS))
check(set(statuses) <= {202, 503}, f"each put is taken or put off: {set(statuses)}")
growth = peak_mb() - before
check(growth < PUTS * PAYLOAD_MB / 2, f"THE POINT: the gateway holds few of the payloads, and grows by {growth} MB")
passed()
