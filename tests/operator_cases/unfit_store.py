"""A store that cannot write once is refused, and so is a slip in the AWS_* variables. Each error gives its cause."""

import os
import subprocess
import time

import by_hand
from bucket import Bucket
from fleet import Member
from harness import LARKSPURD, check, folder, free_port, passed, wait_for

bucket = Bucket()
port = by_hand.configure_gateway("gateway", 4, [free_port()], 'location = "s3://bucket/archive"')
BEGIN, SERVE = ["begin-ledger", "--first-slot", "0"], ["gateway"]


def ends(command: list[str], **variables: str) -> tuple[int, str]:
    """The status of `command` under these further variables, and all that it wrote."""
    arguments, environment = [LARKSPURD, *command, "--config", "gateway.toml"], os.environ | variables
    ended = subprocess.run(arguments, cwd=folder, env=environment, capture_output=True, text=True, timeout=60)
    return ended.returncode, ended.stdout + ended.stderr


def check_refused(command: list[str], cause: str, **variables: str) -> None:
    status, said = ends(command, **variables)
    check(status in (1, 2) and cause in said and "panicked" not in said, f"{command[0]} is refused: {said[-400:]}")


for bucket.conditions, cause in ("ignore", "replaces an object"), ("refuse", "NotImplemented"):
    for command in BEGIN, SERVE:
        check_refused(command, cause)
check(not any(name.endswith("/origin") for name in bucket.objects), "THE POINT: no origin has been written")

bucket.conditions = "honour"
for command in BEGIN, SERVE:
    check_refused(command, "AWS_ENDPOINT must be a URL", AWS_ENDPOINT=bucket.endpoint.removeprefix("http://"))
    check_refused(command, "AWS_ALLOW_HTTP", AWS_ALLOW_HTTP="false")
bucket.refusal = 403, b"SignatureDoesNotMatch"
check_refused(BEGIN, "SignatureDoesNotMatch")

# A store that is out of order at the start is tested when it is back.
gateway, bucket.conditions = Member("gateway", port, "gateway"), "ignore"
gateway.adopts_archive = False
gateway.start()
bucket.refusal = None
wait_for("the gateway refuses its store later", lambda: "store is refused" in (folder / "gateway.log").read_text())
readings = set()
for _ in range(30):
    readings.add(gateway.metric("gateway_archive_failing"))
    time.sleep(0.1)
check(readings == {1}, f"and shows that without a break: {readings}")

bucket.conditions = "honour"
status, said = ends(BEGIN, AWS_ACCESS_KEY_ID="test\n", AWS_ENDPOINT=bucket.endpoint + "/")
check(status == 0, f"a sound store is taken, even with a newline after the key's ID: {said}")
passed()
