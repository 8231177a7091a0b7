# runtime-17: a slot that was known only from its decision could be changed

**Showed.** An announcement that contradicted a decided slot was taken, and replaced it in `/v1/slots/0`. That slot's confirmation got 404
(real processes).

**Cause.** The decision's slot was checked against a copy of the announcements, which was then dropped.

**Fix.** A decision and its slot are taken together, under the session's lock. Builders and gateways hear of the slot too.

**Test.** `decided_then_announced`.

**Cost.** None.

**Found by.** The review.
