# open-5: a restart forgot the punctual announcement

**Showed.** A gateway and its only reporter were 30 s behind in clock and client. After a restart, 4 confirmed puts got 404 (real).

**Cause.** The pace was only in memory.

**Fix.** It is noted in `data_dir`, by the boot's ID and the uptime. No 404 is given before that has been read.

**Not covered.** After a reboot, or after an hour of lagging, such a gateway has the same inputs as a punctual one. The guide states that assumption.

**Test.** `a_punctual_announcement_counts_after_a_restart`.

**Cost.** A restart no longer ends the delay that an early announcement causes.

**Open.** [No design can tell the two apart](../how-far-the-chain-has-got.md#hosts-that-are-all-behind). To remember the announcement for good would let one early one delay every later 404.
`a_gateway_that_has_lagged_with_all_hosts_for_an_hour_denies_no_put` shows it, and is marked.

**Proof that no design avoids it.** Take any gateway that answers from what reaches it, and that gives a 404 for an unknown Keccak commitment in a healthy run.

1. In run A all is well. A get comes at t, for a payload that nobody has put. The 404 goes out at some t + w.
2. Run B is A with everything on the gateway's side d later: its boot, its clocks, its client, its archive and each host that it hears. The chain itself keeps A's times. Between t + w and t + d, for d over w plus two slots, another gateway confirms the payload. The get comes at t + d.
3. Up to its answer the gateway has the same inputs, at the same readings of its own clocks. It gives the same 404, which in B is wrong.

So a design must assume one input that is not delayed, or have an input that depends on the get. A nonce that is put after the get and read back from a blob is of the second kind, and does avoid the bug. But it needs a builder that takes this gateway's puts, which a follower lacks, so no design avoids it for every gateway.

The marked history has one input that B lacks: punctual announcements over an hour before. Remembering them for good would pass it. But the gateway's inputs there are also those of run C, in which its first five announcements were early by d and all has been punctual since. To be right in the marked history it must hold back each 404 by d, and so for ever in C, where a faulty client chooses d. A memory of M leaves this bug after M, and ends C's delay after M. No M avoids both, and M is an hour.

**Found by.** A tester, on real processes.

## An independent check

This judgement is model-labelled, and was made by reading.

**It stands in part:** a 404 that rests on reports, and does not wait for the chain to include something new, needs one current source.

It falls for gateways in general. The nonce avoids the bug, as the proof says. That builders take no put from a follower is a choice of this design, since they could take one hash from anybody. The price is a slot for each 404.

The marked test lies outside. Its gateway can put, its validators are current, and it has seen punctual announcements. Run C shows only that to remember those can delay 404s, which is no wrong answer.
A history in which nothing was ever punctual would lie inside. [security-15](security-15.md) and [security-16](security-16.md) are the other side of the same limit.
