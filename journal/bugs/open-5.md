# open-5: a restart forgot the punctual announcement

**Showed.** A gateway and its only reporter were 30 s behind in clock and client. After a restart, 4 confirmed puts got 404 (real). With the pace noted for an hour, the same happened after that hour or a reboot (simulated).
And one reporter that was far ahead stopped every Keccak 404 ([security-15](security-15.md)).

**Cause.** An early announcement and a lag since look alike, as do a lying reporter and the only current one. The gateway had no way to settle either, so it forgot the first and believed the second.

**Fix.** The pace is kept for good: by the uptime across a restart, and by its lead over the wall clock across a reboot. If the pace or a report says that the gateway is behind, while its clock and its client agree, it makes a *challenge*.
It puts a nonce after the get came, and the slot that has it is a horizon. If that slot's deadline is before the time that the pace gave, the announcement was early, and is forgotten. [The options](../what-a-gateway-cannot-know.md#404s) are in the journal.

**Test.** `a_punctual_announcement_counts_after_a_restart`, `a_punctual_announcement_counts_after_a_reboot`, `a_gateway_that_has_lagged_with_all_hosts_for_an_hour_denies_no_put`, `one_host_that_is_far_ahead_stops_no_404`, `a_challenge_denies_no_confirmed_put` and `early_announcements_put_a_404_off_by_their_lead_at_most_and_not_for_good`.

**Cost.** While a reporter lies, each Keccak 404 takes a slot or two, and the gateway puts 32 bytes in each slot in which gets wait. An announcement that was early by under half a slot puts 404s off by that much for good.
So does any early one at a gateway that cannot put. Its log then says to remove the note `pace`.

**Found by.** A tester, on real processes.

## What is left, and why no design avoids it

Take a gateway that can get nothing into a blob, and that gives a 404 for an unknown Keccak commitment in a healthy run.

1. In run A all is well. A get comes at t, for a payload that nobody has put. The 404 goes out at some t + w.
2. Run B is A with everything on the gateway's side d later from its first boot on: its clocks, its client, its archive and each host that it hears. The chain itself keeps A's times. Between t + w and t + d, for d over w plus two slots, another gateway confirms the payload. The get comes at t + d.
3. Up to its answer the gateway has the same inputs, at the same readings of its own clocks. It gives the same 404, which in B is wrong.

`a_follower_that_has_always_lagged_with_all_hosts_denies_no_put` is marked. Nothing there was ever punctual, and its gateway reaches no builder.
For the same reason such a gateway cannot outvote a reporter that is far ahead, which may be the only current one. It answers 503 until that host is removed.

**What the proof does not cover.** A gateway that can put, and that has lagged with all its hosts from its first start, also gives that 404, since nothing prompts a challenge. That is a choice:

- A challenge for every 404 avoids it. op-node needs thousands of 404s in a row to pass a withheld batch, and would get one in each slot.
- A challenge at every start would catch a steady lag of over two slots. But a lag can begin after it, with all clocks standing still as in a paused machine, and a nonce that is not published may as well have been left out by the builder. So builders could stop all 404s.

## An independent check

This judgement is model-labelled, and was made by reading, before there were challenges.

**It stands for a 404 that does not wait for the chain to include something new.** That builders take no put from a follower is a choice of this design, since they could take one hash from anybody.
The test that was marked then lay outside, and now passes. [security-16](security-16.md) is the other side of the same limit.

## A second independent check

This judgement is model-labelled, and was made by reading.

**The proof does not hold for every design.** Run B has every host that the gateway hears `d` late, while the chain accepts a blob on time. Validators vote for that blob, so they are not late.
Take a gateway that gives a 404 only on signed answers to a fresh token, from more validators than may collude or be down. It gives one in run A. In run B its question leaves after the put was confirmed, so an honest answer names that slot, and no delay can make an answer older than its question.
It needs no put. The gateway has nearly this survey, and uses it only if no named host reports.

**It stands for a gateway that hears only some named hosts,** and the marked test lies inside that, since its world has no validators to ask. But a real gateway reads its blobs from them.
So the wrong 404 stays a bug, for gateways that can put and for those that cannot. The same survey could outvote a reporter that is far ahead.

The price of that design is a round to most of the set for each batch of 404s, and no 404 while too many are silent.
