# settlement-45: a root is given up while the only source that has it is down

**Showed.** After an hour of a source's failures, a gateway answers 410 for a certificate that it lacks. A relay then sends the handover that shuts the root out (by reading, and the timer in virtual time).

**Cause.** It is the cost of [settlement-40](settlement-40.md). A gateway cannot tell a source that will return from one that is dead or lies.

**Tried.** To wait without a limit was the earlier rule. One dead source then held a handover, and with it every root of the next term, until the root's term expired.
Since [settlement-42](settlement-42.md), a source that is back just before the handover saves the root.

**Open** if the source is down for over an hour and until the handover.

**Test.** The marked `a_source_that_is_down_for_two_hours_is_waited_for`, which covers the timer alone.

**Found by.** An independent check of the promises.
