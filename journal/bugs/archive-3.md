# archive-3: receipts that fail to be written are dropped, and a restore then loses puts in silence

**Showed.** `data_dir` was read-only or full while puts were confirmed, and then recovered. After the archive was restored from a backup, nothing was repaired, and `/health` stayed 200 (real).

**Cause.** The notebook turned a failed or slow job into `None`, which callers could ignore. `Receipts::add` took its lines out before it wrote them. A failed read counted as an empty file.

**Fix.** The notebook owns every unwritten change, and repeats it each second until it is on disk. A change gives a `Note`, which the compiler does not let a caller drop in silence. A put is confirmed only once its receipt is durable. Receipts that cannot be read are read again, and make `/health` 206 meanwhile.

**Test.** `a_put_is_confirmed_only_once_its_receipt_is_on_disk` and `receipts_that_cannot_be_read_are_reported_and_read_again`.

**Cost.** A gateway whose `data_dir` fails confirms no put, where it used to go on. A slow disk now delays a put by all of its two syncs, where each was cut off at 2 s.

**Found by.** A tester, on real processes.
