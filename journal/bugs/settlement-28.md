# settlement-28: a relay shuts a root out if its gateway is of bb811bb2

**Showed.** The contract lacked a root of its previous term. The relay sent the next handover without it, and gave no warning.

**Cause.** That gateway serves terms without `previous`, which the relay took to mean that it knows no earlier term.

**Fix.** At such a gateway the relay tries the 16 numbers before, until the ID is the contract's. If lower numbers remain untried, it warns, and the handover waits as for any list that is lacking.

**Since.** That rule is gone, now that [the contract keeps every unexpired term](../every-unexpired-term.md).

**Test.** `a_new_relay_finds_the_puts_of_every_unexpired_term`, in the relay's stories.

**Cost.** A gateway of that version which lacks the previous term gets up to 16 more calls in a round, and one handover may wait for up to an hour.

**Found by.** A tester, on real processes.
