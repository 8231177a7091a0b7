# runtime-26: a devnet's checks judged the wrong committee

**Showed.** A calm devnet with a gateway failed `decided`, in 25 of 626 cases, for nodes that had "never voted" and were no members (real
processes).

**Cause.** Since committees are drawn from the whole set, the gateway is in the draw. The lab still drew from the scenario's nodes alone.

**Fix.** The records and the scoreboard take each committee from the chain. Faults and victims are placed before the run, so the population
counts the gateway into its own draw. With other newcomers, or a gateway on one of several hosts, a fault that aims at the committee can
still miss it.

**Test.** `tests/default-devnet`, whose checks failed.

**Cost.** None.

**Found by.** The promise check.
