# admitted-1: a count can pass on holders that are few enough to crash

**Showed.** A builder serves 63 bands whole, and of each other band the colluders and seven honest custodians. A count passed, and those 455
are within the 5% who may crash (a test of the rules, at full size).

**Cause.** A count shows only that some honest node holds a column of the poorer bands.

**Open.** A fix was built, and taken back. A member's count took 5% of the validators off its margin, as if they colluded. That closed the case for
members, and made `calm` about 100 ms slower. But with 15% false deniers, in `deny-some`, only 17 to 30% of the committee was then on time, where
all had been (simulated, full scale, three seeds, at d2cc23b4). That breaks promise 4 under a plain adversary, while this bug needs the crash of
just those nodes that the builder chose. For nodes outside a small committee the same margin made 37 of 219 deny a good blob in `crowded-liar`
(scaled down).

What is left to try is that margin with faster polls, for members whose count is slow but ahead of the colluders' share.

**Test.** `a_count_does_not_pass_on_holders_that_are_few_enough_to_crash`, which is marked.

**Found by.** The project's own records.
