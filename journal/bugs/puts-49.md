# puts-49: a short unmount hides a later durable put

**Showed.** The archive's volume was away for 1.5 s while twelve ordinary puts came. A durable put then got its 202, and `data_dir` was wiped. The put's status was 404 (simulated). On real processes a batch of the log was seen to land in the bare mount point.

**Cause.** A batch without a durable put was committed with no check of the archive's identity. Each that went astray left its number empty in the true archive, and eight empty numbers end the log.

**Fixed.** Every fourth batch waits for that check too, so a hole has at most four. The test is `offers_during_a_short_unmount_hide_no_later_put`.

**Found by.** A tester, by reading.

**Also.** The check shifted the timing of `a_restart_fills_no_quota_and_frees_an_unpublished_put`, which then failed: just after a start, a put could be refused for a hold that the planner was about to give back. Such a put now waits for one more plan.
