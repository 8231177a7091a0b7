# stake-9: one burst of loss cost a listener a rich validator's "yes" for the slot

**Showed.** Two validators had half of the stake each. After one burst of loss, nodes outside the committee said `unproven` of a good blob, 12 times of 12 in each of three runs (real).

**Cause.** A validator with 2% of the stake is polled three times at once, and answered only three polls of a listener. So the listener's two repeats were always dropped.

**Fix.** A validator answers three rounds of as many polls as its own share is sent. That is nine from 2%, six from 1%, and three as before below that. To allow nine to all would let colluders triple what a modest uplink must send.

**Test.** `a_count_by_stake_passes_though_the_first_three_yeses_of_each_validator_were_lost`, which failed before.

**Cost.** Colluders can draw three times as many yeses from a validator with 2% of the stake.

**Found by.** A tester, on real processes.
