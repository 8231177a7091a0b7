# runtime-5: after a failed sync, a restart turned "no record" into "available"

**Showed.** One sync failed with EIO. `/verdicts/N` gave 404, also after the disk had recovered, and "available" after a restart (real
processes).

**Cause.** The log kept the verdict, and its next rewrite made it durable. But what the process told was copied from the log only at the
start.

**Fix.** After a failed sync the log rewrites itself at once, with the verdict in it. Until that succeeds the node answers 503. It then copies
the log again, so it answers as a restarted node would. The first fix struck the verdict out, which could itself change an answer
([runtime-29](runtime-29.md)).

**Test.** `failed_sync`, and `whatever_is_told_of_a_late_or_failed_available_is_durable_and_lasts`, which fails the disk at every step.

**Cost.** While the log is failing, every slot without a verdict gets 503.

**Found by.** The review.
