# outside-10: the deadline's alert is fixed at 4 s

**Showed.** With a later deadline, `LarkspurMissingDeadlines` fires for a node that is on time in every slot (in Prometheus's own test of the rules).

**Cause.** It counted the histogram's bucket of 4 s.

**Fix.** It counts verdicts by their reason, and so does the dashboard's first panel. An "available" that misses the chain's deadline is recorded as `late`, so no time need be compared.

**Test.** The first case of `deploy/alerts.test.yml`.

**Cost.** None.

**Found by.** An independent check, by reading.
