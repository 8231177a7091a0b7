# admitted-1: a count can pass on holders that are few enough to crash

**Showed.** A builder serves 63 bands whole, and of each other band the colluders and seven honest custodians. A count passed, and those 455
are within the 5% who may crash (a test of the rules, at full size).

**Cause.** A count shows only that some honest node holds a column of the poorer bands.

**Open.** A fix was built, and taken back. A member's count took 5% of the validators off its margin, as if they colluded. That closed the case for
members, and made `calm` about 100 ms slower. But with 15% false deniers, in `deny-some`, only 17 to 30% of the committee was then on time, where
all had been (simulated, full scale, three seeds, at d2cc23b4). That breaks promise 4 under a plain adversary, while this bug needs the crash of
just those nodes that the builder chose. For nodes outside a small committee the same margin made 37 of 219 deny a good blob in `crowded-liar`
(scaled down).

Nor was that margin enough. A builder can find all who crash in the bands that it withholds, where they are 9.8%. One who also chose those bands passed the 5% margin in 20 draws of 20, after
5,000 polls or more, and a margin of 9.8% in none (a model of the rule, with 10,000 validators).

So a second fix took 9.8% off, and had a member poll five times as fast once its count had been ahead of that share. It closed the case for members, at five sizes from 300 to 20,000 validators (a test of the rules). At full scale
every member was on time in `deny-some`, with a p99 of 2,751 ms, in `deny-third` and in `crowded-liar` (simulated, one seed each). It failed in smaller networks, where no pace helps, because members soon have
nobody left to poll. With 1,250 validators 44 of 128 members missed in `deny-some`, and 5 of 90 in `deny-third` (simulated, scaled down, three slots). So it was not kept either.

| Other forms | What failed |
|---|---|
| Fast polls only *while* the count is ahead | Polls on their way count against it, so 8 of 326 members were too slow in `deny-some` (simulated, full scale). |
| The margin for nodes outside a small committee too | 13 to 43% of the honest nodes were on time in `crowded-liar`, for over 99% (simulated, scaled down). |
| All 500 who may crash taken off the yeses, which alone would stop a builder who sees whom a node polls | With 15% false deniers no count passed, though everybody was polled (the model). |

What is left to try is the second fix with a tighter bound on the colluders of the richest bands, or with a margin that shrinks in small networks.

**Test.** `a_count_does_not_pass_on_holders_that_are_few_enough_to_crash`, which is marked.

**Found by.** The project's own records.
