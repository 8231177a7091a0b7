# admitted-1: a count could pass on holders that were few enough to crash

**Showed.** A builder serves 63 bands whole, and of each other band the colluders and seven honest custodians. A count passed, and those 455 are within the 5% who may crash (a test of the rules, at full size).

**Cause.** A count showed only that some honest node held a column of the poorer bands.

**Fix.** A member's count takes 5% of the validators off its margin, as if they colluded. Other nodes count members, and so inherit that.

**Open.** Where the committee has under 100 seats, other nodes count custodians themselves, and without that margin. It was tried for them too: their counts then ended so late that 37 of 219 honest nodes denied a good blob in `crowded-liar`, where none did (simulated, scaled down). They cast no votes. They would need more time or fewer datagrams.

**Test.** `a_members_count_does_not_pass_on_holders_that_are_few_enough_to_crash`, and the marked `nor_does_that_of_a_node_outside_the_committee`.

**Cost.** A member needs about a third more polls, so a healthy slot passes later, and a view of about 78% of the validators to count, for 73% (derived).

**Found by.** The project's own records.
