# puts-40: the upgrade takes a queued repeat for its old publication

**Showed.** bb811bb2 had queued bytes that it had published over half an hour before. After the upgrade they were `published` in the old slot, before an earlier put (real).

**Cause.** That version's tickets have no time and no first slot. Their number was read as a time in 1970, so that any listing counted, and with no trail any outcome did.

**Fix.** Such a put goes by its trail, and otherwise by the last half hour, as it did under bb811bb2.

**Test.** `a_repeat_that_the_last_release_has_queued_is_published`. `a_restored_put_of_the_last_release_is_published_once` and `a_young_put_of_the_last_release_outlasts_a_wipe` show the two costs, and were expected to fail.

**Cost.** As under bb811bb2, such a file is published again if it is restored without its trail over half an hour after its success.
If it is lost with `data_dir`, its put still fails however young it is, since nothing tells its age ([puts-24](puts-24.md)). The cause now says only that it may be too old.

**Found by.** A tester, on real processes.

**Fixed** by [the log of puts](../a-log-of-puts.md), which replaces the code and the tests above. An undated put is never offered by itself, so it has no second copy. The first start copies it to the archive, so it outlasts a wipe. It is `unknown` until it is found or retried, and no longer `failed`. Let bb811bb2's queue drain to spare that step. The test is now `a_restored_undated_put_is_published_once` and `a_put_that_may_have_failed_is_offered_only_if_it_is_retried`.
