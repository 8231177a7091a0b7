# custody-86: stopped validators with 0.1% of the stake kept a node at 206

**Showed.** Half of the validators, with 0.1% of the stake, were stopped. After slots without a blob, one of the four others stayed at 206 (real).

**Cause.** Those who would know had to outnumber the silent by heads, and keys may be cheap.

**Fix.** Heads do not count if the silent have at most 5% of the stake, and those who would know have over half. One of those must be a peer, so a rich node that is cut off still waits.

**Test.** `stopped_validators_with_little_stake_keep_nobody_unready` failed before. `the_richest_validator_waits_for_what_it_missed_while_cut_off` guards the exception.

**Cost.** A blob that the chain has not accepted, that most of the stake never had, and whose keepers are away and have at most 5% of the stake, is not waited for. Nodes go on asking for it ([custody-93](custody-93.md), [custody-94](custody-94.md)).

**Found by.** A tester, on real processes.
