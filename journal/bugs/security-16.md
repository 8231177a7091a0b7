# security-16: a wrong time from peers stays once those peers have gone

**Showed.** A gateway with no boot node had three of seven peers 50 s ahead, which were then stopped. It gave 503 in place of 404 for the three minutes that it was watched. On c5ff08ec its 404s were back after 8 s (real).

**Cause.** After the first fix of [security-15](security-15.md), a round did not count if it had under two thirds of the most answers so far, and that number never fell.

**Fix.** Under [the new rule](../how-far-the-chain-has-got.md) nothing outlives its round, so a host that has gone has no effect on a later get.

Four validators of seven still cannot speak for the set, since all four may collude. That is no wrong answer, and [SECURITY.md](../../SECURITY.md#what-is-not-covered) states it. It arises only while no named node and no boot node reports.

**Test.** `a_report_that_was_ahead_is_forgotten_once_its_host_has_gone`, and `reports_that_could_all_be_colluders_do_not_speak_for_a_set`.

**Open.** Colluders who keep silent leave too few reports, and to accept fewer would let them cause a wrong 404. `the_honest_validators_alone_speak_for_a_set` is marked.

**Proof that no design avoids it.** Let the colluders have up to a share c of the stake, where c is at least a half, and let no named host report.

1. In run A the colluders keep silent. The honest validators, with 1 - c, report slot n, which is true.
2. In run B those same validators are colluders, which 1 - c ≤ c allows, and the others are cut off from the gateway. The chain is at n + k, the gateway's client and clock are k slots behind, and a put was confirmed in slot n + k.
3. The gateway's inputs are the same, with the same signatures.

A 404 is wrong in B, so A cannot have one. This is [open-5](open-5.md)'s argument, with the one current host among the validators. Naming one honest host in `gateway.nodes` ends it.

**Found by.** A tester.

## An independent check

This judgement is model-labelled, and was made by reading.

**It stands for a 404 that rests on reports,** from a gateway whose own client may lag. The marked test asks only what 40 reports of 100 prove, so it lies inside.
This is the limit of [open-5](open-5.md), and has the same way out: a nonce in a blob needs no report, and costs a slot for each 404.
