# puts-51: a published put gets 404 after a restore

**Showed.** After a restore of the archive, its other gateway answered 404 for the status of puts that were published, for 25 s and more. If `data_dir` had gone back too, so did their own gateway, for good. The payloads were served all the while (real, with a folder and with SeaweedFS).

**Cause.** A start archives such puts under a receipt for their namespace, and a status heeded only a receipt for the payload. Nor did it wait for that search.

**Fixed.** Before a 404, a status waits for the search of any blob that lists the payload. A copy under a receipt for its namespace or its blob then counts, once its bytes have been checked. The test is `a_put_that_both_backups_lack_stays_published`.

**What was left.** A gateway searches only the archive's own namespaces and those of its own log. In any other it answers 404 until the put's own gateway has run on the restored archive.

**Found by.** A tester, on real processes.
