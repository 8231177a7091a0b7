# settlement-41: after a long outage, one refusal gives a root up

**Showed.** The gateway failed for an hour and then gave a certificate that the contract refused. The handover did not wait its hour for a better one (simulated).

**Cause.** That hour was counted from the first failure of any kind.

**Fix.** Only the time between refusals counts, and at most a minute of each gap.

**Since.** That rule is gone, now that [the contract keeps every unexpired term](../every-unexpired-term.md).

**Test.** `a_root_that_has_long_been_refused_is_sent_once_it_is_repaired`, in the relay's stories.

**Cost.** None.

**Rejected.** To begin the hour again after any other failure would let a flaky node hold the handover for good.

**Found by.** A tester, by reading.
