# puts-4: another client's put of the same bytes reorders a client's durable puts

**Showed.** A client queued A1 A2 A3 X B1 B2, and another key put X. The chain listed X, B1 and B2 before A3 (real).

**Cause.** The builder kept one condition for a payload, and any offer without one cleared it.

**Fix.** At one gateway, an ordinary put of a queued payload waits for the durable put. The builder keeps each gateway's condition apart, and takes a follower only with all of its own gateway's line. So nobody can bring B1 or B2 forward.

**Open.** If X is put at another gateway, X itself can still come before A3. No design prevents that: the other gateway may reach a builder that the first cannot, and must then confirm its put. A builder could hold X back when it has both offers. That was not built, because any gateway that had learnt a payload could then keep it out of blobs behind a backlog of its own.

**Test.** `an_ordinary_put_of_the_same_bytes_cuts_no_line`, `another_gateways_offer_frees_no_follower` and `two_followers_of_one_payload_do_not_stand_in_for_each_other`. `a_put_of_the_same_bytes_at_another_gateway_passes_nothing` is expected to fail.

**Cost.** That ordinary put takes as long as the line before it.

**Found by.** A tester, on real processes.

**Proof that no design avoids it.** Take a client that has X queued behind A at gateway G, and a second gateway H that shares nothing with G but the chain. Somebody puts X at H, while G cannot reach any builder.
To H and to the builders this history is the same as one in which G has no put at all, and there H must publish X. So X is listed in the namespace before A. No later act can unlist it.
G could publish X a second time after A, and report that copy. That was weighed with the log of puts, and rejected: followers of the namespace would still see X first, and would now see it twice.

## An independent check

This judgement is model-labelled, and was made by reading.

**It stands in part:** if G can reach no builder, no design keeps X from being listed before A.

The marked test lies outside. Both of its gateways reach the builder, which has both offers and could hold X back. That this could be abused is a reason against it, and no proof. The test would lie inside if G were cut off until H's put is confirmed.
