# puts-53: a second migration makes a published put `failed`

**Showed.** A put failed under 4bc85499, and was put again and published. After a restore of a `data_dir` from before the upgrade, its status was `failed` at both gateways of the archive (real). By reading, a gateway that joins the archive does the same, and so does a first migration that is slower than the put.

**Cause.** The migration took an old failure to be later than any copy that the ledger had at that moment. So its record depended on when it ran.

**Fixed.** A failure that names no slot is ended by any confirmed copy. The test is `a_second_migration_fails_no_put_that_was_published_since`.

**What was left.** If an ordinary put had published the bytes before the durable one failed, the status is now `published`, with that earlier copy, as in [puts-39](puts-39.md).

**Found by.** A tester, on real processes.
