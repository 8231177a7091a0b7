# settlement-42: a handover shuts out a root that the gateway serves again

**Showed.** A root got 410, and the operator copied its certificate back. The handover fell due before the relay's next try, and the put could never settle (real).

**Cause.** A handover trusted the last 410, which could be 20 minutes old.

**Fix.** Once a handover waits for nothing else, the relay asks for each such root once more. That look counts for 30 s, and 2 s more for each root. At the handover's deadline nothing has changed: older roots get one try, and it goes.

**Since.** That rule is gone, now that [the contract keeps every unexpired term](../every-unexpired-term.md).

**Test.** `a_root_that_was_gone_is_asked_for_until_its_term_expires`, in the relay's stories.

**Cost.** A handover that shuts a root out goes at least one round of 2 s later.

**Rejected.** To begin the look again after every failed request might never end, with a thousand such roots and a node that limits its rate.

**Found by.** A tester, on real processes.
