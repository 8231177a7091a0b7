# gateway-1: an archive that went back lost puts unnoticed

**Showed.** An archive was restored from a backup, or mounted late, while its gateway was down. Its 8 latest puts were served from the
custodians, and after custody all 16 gets were 503, with `/health` at 200 and no alarm (real).

**Cause.** What an archive owes was known only from its own `kept/` and from memory. A rollback with a restart loses both.

**Fix.** A gateway copies each receipt that it writes or sees into `data_dir` before it answers the put, and keeps a week of them. At its
start and once a day it holds the archive against them, and every check of a slot uses them. Lost receipts are written back first, so that a
loss which is beyond mending shows at every gateway on the archive. If `data_dir` fails or hangs, the gateway warns and goes on with what it
has in memory: the payload is durable by then. An archive and all its gateways' `data_dir`s that go back together still cannot be noticed.

**Test.** The case `archive_rolled_back`, and `a_backup_that_lacks_a_put_is_mended_within_the_hour_and_reported_after_it`.

**Cost.** A write with its syncs in `data_dir` before a put is answered, which puts that end together share. A file for each slot with puts,
50,400 at most, and a listing of the archive for each of them at a start.

**Found by.** The review.
