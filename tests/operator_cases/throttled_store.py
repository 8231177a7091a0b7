"""Two gateways share a store that takes one write a second for each name. Every put is confirmed."""

import os
import time

from bucket import Bucket
from fleet import Fleet, each
from harness import call, check, passed

bucket = Bucket()
bucket.throttles = True
fleet = Fleet(size=4, gateways=0, meet_first=True)
gateways = [fleet.add_gateway(name, "s3://bucket/archive") for name in ("first", "second")]
fleet.wait_until_ready(gateways)


def put(number: int) -> int:
    time.sleep(number / 4)
    return int(call(gateways[number % 2].port, "/put", os.urandom(200))[0])


statuses = each(put, range(96))
check(set(statuses) == {200}, f"THE POINT: every put is confirmed, after these 429s: {dict(bucket.throttled)}")
check(bucket.throttled.total() > 0, "the store has throttled some writes")
errors = [gateway.name for gateway in gateways if gateway.metric("gateway_archive_failing")]
check(not errors, f"and no gateway calls it failing: {errors}")
passed()
