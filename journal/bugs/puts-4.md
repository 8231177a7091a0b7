# puts-4: another client's put of the same bytes reorders a client's durable puts

**Showed.** A client queued A1 A2 A3 X B1 B2, and another key put X. The chain listed X, B1 and B2 before A3 (real).

**Cause.** The builder kept one condition for a payload, and any offer without one cleared it.

**Fix.** At one gateway, an ordinary put of a queued payload waits for the durable put. The builder keeps each gateway's condition apart, and takes a follower only with all of its own gateway's line. So nobody can bring B1 or B2 forward.

If X is put at another gateway H, its offer now *yields*: the builder holds it until all that any offer puts before those bytes is in the blob. H stops yielding two slots before its timeout, which by default is after three slots.
[The options](../what-a-gateway-cannot-know.md#the-order-across-gateways) say why H keeps that count, and not the builder.

**Test.** `an_ordinary_put_of_the_same_bytes_cuts_no_line`, `a_put_of_the_same_bytes_at_another_gateway_passes_nothing`, `an_offer_that_yields_passes_no_line`, `no_gateway_holds_back_anothers_put_past_its_timeout`, `another_gateways_offer_frees_no_follower` and `two_followers_of_one_payload_do_not_stand_in_for_each_other`.

**Cost.** That put takes as long as the line before it, or three slots more than usual. So does one whose bytes a hostile gateway has learnt, or that a dead gateway had on offer.

**Found by.** A tester, on real processes.

## What is left, and why no design avoids it

A client has X queued behind A at gateway G, and somebody puts X at H. Assume that a put is confirmed within its timeout if its gateway reaches an honest builder whose blobs have room for it and are accepted, whatever other gateways do.

1. **G reaches no builder,** and shares nothing with H but the chain. To H and the builders this is the history in which G has no put, where X must be published. No later act can unlist it.
   `a_line_that_reaches_no_builder_is_not_passed` is marked.
2. **The puts before X do not fit into the blobs before H's timeout.** By the assumption X is in one of those blobs, so it comes before one of them. To drop the assumption lets any gateway that has learnt a payload keep it out, behind a line of its own that looks the same.
   `a_line_that_outlasts_anothers_timeout_is_not_passed` is marked. Its timeout allows one blob, and the line needs two.

G could publish X a second time after A, and report that copy. Followers of the namespace would still see X first, and would now see it twice.

**What the proof does not cover.** X can also pass in these cases, which another design could narrow:

- H stops yielding two slots before its timeout, where one would do if every blob were accepted. Its wait counts from when its put came, so failed slots and its own backlog use that up too.
- G reaches the builder and has no offer of X there, because its line is stuck, the builder's queue is full, or it awaits a decision from the last builder. G could send the digest alone.
- H is dishonest, or runs 4bc85499, and never yields. A builder that stays in office could hold X by its own count.

## An independent check

This judgement is model-labelled, and was made by reading, before offers yielded.

**Case 1 stands.** The test that was marked then lay outside it, since both of its gateways reached the builder. That test now passes.

## A second independent check

This judgement is model-labelled, and was made by reading.

**Both cases stand if both puts name the same namespace.** H's copy is then in the listing, ahead of A.

**Without a namespace they need one more assumption:** that a put of bytes which a recent blob has gets that blob's commitment. The manual promises that, but it is a choice. No follower sees H's copy as part of G's line, so G could publish its own after A and report that one.
Each put would be published once, and the line's commitments would be in order. G already does so for a put into a namespace that H did not name.

Both marked tests put without a namespace. They demand that H's put wait, which the proof rules out, but the harm in their history is avoidable. With one namespace for both puts they would lie wholly inside.

The three cases under "What the proof does not cover" stay bugs, and none has a marked test.
