"""An S3 prefix is used as it is written, unless an earlier version has left the archive under its encoded form."""

import by_hand
from bucket import Bucket
from harness import check, free_port, output, passed, run

bucket = Bucket()
by_hand.configure_gateway("gateway", 6, [free_port()], 'location = "s3://bucket/my~zürich"')
BEGIN = ["begin-ledger", "--config", "gateway.toml", "--first-slot"]
output(*BEGIN, 7)
prefixes = {key.split("/")[0] for key in bucket.objects}
check(prefixes == {"my~zürich"}, f"a new archive lies under the prefix: {prefixes}")

bucket.objects = {f"my%7Ez%C3%BCrich/{key.partition('/')[2]}": it for key, it in bucket.objects.items()}
said = run(*BEGIN, 9).stderr.decode()
check("began at slot 7" in said, f"an old archive is still found: {said}")
passed()
