# open-13: a few members corrupted after the randomness pass a false count

**Found by.** The project's own records ([the check of vouchers](../vouchers-logs-and-sources-checked.md)).

**Showed.** Where 240 of 400 members collude, 19 to 28 more pass the count of a node outside the committee (a test of the rules).

**Cause.** A node's vouchers follow from the public randomness, so an attacker who can still corrupt members knows which it needs.

**Open, and no limit:** a design avoids it, and is not built. The promises assume that colluders are fixed before the randomness.

**No count of members avoids it.** Take any rule that passes on the word of members alone, and passes an honest slot in which all 400 say "yes". The committee is public. An attacker with 240 of them corrupts the other 160, which is 1.6% of 10,000 validators, and all say "yes" of a withheld blob. The node hears the same in both slots, and its samples are served in both. So a secret order or a longer arc only raises the price: a secret order took 60 to 67, and nothing can take over 160.

The same argument bounds every count. A node that passes on the word of q validators, whom the attacker can name in time, is fooled by corrupting the honest among them, about 0.4 q. To withstand a further share x of n validators, it must hear over 2.5 x·n, or keep its choice secret from one who sees its link.

**The design: nodes outside the committee count custodians, as members do.** That count already survives 500 honest validators who say "yes" and then crash, chosen with the arcs in sight. One who is corrupted does no more harm to a count than one of those. So the 5% becomes a budget for crashes and late corruption together, and the count of members goes.
`a_builder_that_knows_the_vouchers_passes_no_count_on_holders_that_may_crash` shows it for the rules: 500 pass no count in 20 draws, and 1,000 do.

| For each node outside the committee (derived) | Now | With that design |
|---|---|---|
| Vouches that it is sent in a slot | 85 | 44 in each of 128 bands, or 5,632 |
| Vouches that each custodian sends | about 225, to members | about 5,600 |
| Validators to corrupt after the randomness | 19 to 28 | over 500 |

That is 56 million datagrams in a slot, where there are now 3 million, in the seconds in which the blob is spread. It has not been simulated, and promise 4 would have to be measured again. A validator outside the committee casts no vote, and can follow the chain's decision, which is why it is not built.

**Test.** `thirty_members_corrupted_after_the_randomness_pass_no_count` is marked.
