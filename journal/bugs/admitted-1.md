# admitted-1: a count can pass on holders that are few enough to crash

**Showed.** A builder serves 63 bands whole, and of each other band the colluders and seven honest custodians. A count passed, and those 455
are within the 5% who may crash (a test of the rules, at full size).

**Cause.** A count showed only that some honest node holds a column of the poorer bands.

**Fix.** For members of a large network. A member takes off its yeses the share of its polls that 5% of all validators would have had, if all of them kept the poorer bands. With 10,000 validators a builder who chooses the bands
and who crashes then won none of 2,000 draws. That is a margin, and not within 1e-9. Other nodes inherit it from the members that they count.

Such a margin had failed before, because too few counts then passed against 15% false deniers. The bound was loose: it gave every band a turn in every round, also one that had run out of custodians, and the poorer bands are
mostly the small ones. It now goes by the turns that each band has had ([the rule](../../spec/roll-call.md#a-count)). While its count is not failing, a member polls fast enough to reach everybody in 2 s.

Silence needed no change. With 500 served in the withheld bands, and another 500 down, members heard about 500 noes where about 310 are allowed (a story of three members among 10,000). That is a margin, and not within 1e-9.

**Fix, where silence is ignored.** A member whose count fails now streams the blob, so a count need no longer pass against as many deniers as possible. Every count of custodians takes the whole margin, at every size, and outside a small
committee too. The builder then wins none of 2,000 draws in any cell of the table below (a test of the rules). Nodes outside a small committee poll at a member's pace, since they send no subscriptions.
At `colluders_max` = 0.34, with a third quiet and 5% down, the count still passes in 494 to 500 of 500 draws from 256 to 4,096 validators (a test of the rules). In the rest a member begins to stream only at 2 s, and may miss.

Streams had opened a second way. A builder could stream a full blob to the 140 honest members and to no custodian. They vouched because they held it, and every other node said `counted` on 1.4% of the validators.
A member now vouches only on its own count, and goes on counting after it has passed as `held`. That holds where silence is trusted too.

**What the margin left open.** A builder who sees whom a node polls can serve just those, and pass its count. To fool a node that counts members, it must do that for dozens of members with the same 500 crashes (derived).
The strict rule takes all 500 off the yeses however few have been polled, and is a bound. It was built again, in 624124cc. It passes on the same 85% of yeses, but takes 4,000 polls where all are up and 5,200 where 5% are down, for about 2,400.
Custodians keep a poll, so it can send those before any is answered. All figures are simulated, one slot and one seed each.

| Rule, and the pace of its first 5,000 polls | `calm`: the members' p99 in ms | Crowded hosts without streams: members and others on time |
|---|---|---|
| The margin | 1,442 at full scale, and 1,554 scaled down | 100% and 100% |
| Strict, 7,100 a second | 1,158 at full scale | 83% and none |
| Strict, 5,000 a second | 1,439 scaled down | 98% and 87% |
| Strict, 3,600 a second | not run | 100% and 90% |
| Strict, only as fast as yeses come | 2,023 scaled down (`crowded-calm` with idle interfaces), and two members in three had streamed the blob by then | 84% and 100% |

Scaled down is to a grid of 128, with paces in proportion. Crowded is `crowded-calm` at that size with 16,000 packets a second for an interface, at which the first strict form, with streams, had 43% of the members on time, and at full scale 41%.
No pace kept both groups, because a poll that an interface drops is never repeated. So the margin stayed at first. On hosts with an interface each, the strict rule is both safer and faster. 
It would gain a member's own verdict little, since an attacker who chooses who crashes needs only one crash against `held` ([custody-1](custody-1.md)).

**Fix, by default.** Where silence is ignored the strict rule now applies. [Polls that give way to a queue](../polling-ahead.md#crowded-hosts) keep every node of `crowded-calm` on time at full scale.

**Open, where silence is trusted.** The margin is as it was. In a small network chance takes up the lead that a count has, so a member takes off only as many as still let it pass with 15% false deniers, or with a whole third at `colluders_max` = 0.34.
With the full margin on the loose bound, 44 of 128 members had missed in `deny-some` at 1,250 validators (simulated, scaled down), and the tight one leaves room for only 42 of those 62.
This is how many of 2,000 draws a builder wins who can crash 5% (`how_often_a_member_passes_on_holders_that_then_crash`):

| Validators | 300 | 625 | 1,250 | 2,500 | 5,000 | 10,000 |
|---|---|---|---|---|---|---|
| 60% may collude | 0 | 1 | 0 | 0 | 0 | 0 |
| 34% may collude | 38 | 211 | 82 | 4 | 0 | 0 |

The margin is whole from about 5,000 validators if 60% may collude, and from about 10,000 if 34% may.

The strict rule was first built there. With the tight bound it kept every member on time in `calm`, `deny-some` and
`hostile-worst`. But it takes 5,000 polls or more, and in `crowded-liar` 108 of 131 members missed, where none had (simulated, full scale, one seed each). So it was not kept.

Where the committee has under 100 seats, the other nodes count custodians themselves, and there have no margin. They send about 430 polls in a slot, and a margin takes most of the validators. With an earlier form of it,
13 to 43% of the honest nodes were on time in `crowded-liar`, for over 99% (simulated, scaled down). They cast no vote.

| Earlier forms | What failed |
|---|---|
| 5% more colluders | Only 17 to 30% of the committee was on time in `deny-some` (simulated, full scale), and a builder who also chose the bands still won (a model). |
| 9.8% more colluders, and five times the pace once the count was ahead | It cost members their votes at 1,250 validators. |

**Test.** `a_count_does_not_pass_on_holders_that_are_few_enough_to_crash` and `a_member_passes_on_no_ground_if_the_holders_are_few_enough_to_crash`. `a_member_of_a_small_network_does_not_count_on_holders_that_are_few_enough_to_crash`,
`a_node_outside_a_small_committee_does_not_count_on_holders_that_are_few_enough_to_crash` and `a_member_that_holds_a_blob_which_no_custodian_has_does_not_vouch_for_it`.
`a_count_whose_polls_the_builder_sees_does_not_pass_on_holders_that_then_crash`.
Marked: `a_count_that_the_builder_sees_survives_crashes_where_silence_is_trusted`.

**Cost.** A healthy slot is about 330 ms slower. On crowded hosts members miss: in `crowded-liar` 7 of 131 did, where none had on that seed, and far more of the other nodes ([checks-2](checks-2.md); simulated, full scale). [The costs](../cost-of-the-fixes.md) has the other runs.
At 10,000 validators a count needs about 81% to say "yes", so it no longer bears 15% false deniers together with 5% who are down, and needs about 85% of the validators in the view, for three quarters (derived).

**Found by.** The project's own records.

## Fixed where silence is trusted too

The smaller margin was a trade of a wrong answer for speed, and a review said so. Every count of custodians now takes all 5% off, in both modes, and `Count::outlasting` is gone. That alone made 6 of 128 members miss in `deny-some`, because lost polls were never repeated in that mode. They now are, unless the count is failing, and the scenario passes (simulated, scaled down).
In `crowded-liar`, scaled down to a committee of 50, every member is still on time, but no other node is, as on default settings ([checks-2](checks-2.md)). Giving those the default's pace of polls did not help, and was undone.

**Test.** `a_count_whose_polls_the_builder_sees_does_not_pass_on_holders_that_then_crash`, which is the marked test now that a count has no mode.

**Cost, where silence is trusted.** A count takes about 4,000 polls for 2,400 among 10,000 validators, so more nodes pass by silence instead. Among 300 validators it needs 257 in the view, for 239. With 15% denying among 625, one draw in 100 fails (a test of the rules).

Against 60% who answer late, 98.9% of the honest nodes are on time, where 99.3% were (simulated, scaled down to a committee of 50). The other nodes' counts no longer end in time, and silence comes too late for a few. Every member is still on time. `colluders_who_answer_late_leave_no_trace_in_later_slots` demands 99%, so it is marked as [admitted-8](admitted-8.md), with its limit unchanged.

[verdict-45](verdict-45.md) has since won back that test, and `crowded-liar`.
