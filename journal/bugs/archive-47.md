# archive-47: an upgrade reported a sound archive as mended

**Showed.** A gateway with `archive.everything` was upgraded from bb811bb2. It logged a repair for each blob of the last hour that lists nothing, and `gateway_mended_total` rose (real, four times).

**Cause.** That version kept nothing of such a blob. This one archives its table, and a check counted every write as a repair.

**Fix.** It is no repair if the blob lists nothing and has no receipt for its table. With that receipt, a loss counts as before.

**Test.** `what_an_earlier_version_never_kept_of_an_empty_blob_is_no_damage`.

**Cost.** None.

**Found by.** A tester, on real processes.
