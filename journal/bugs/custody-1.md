# custody-1: a member votes `held` and dies, and the blob is gone

**Showed.** A builder gave its blob to one member, which voted "available" and lost its disk at the deadline. Honest custodians had none of the
columns (simulated, and real).

**Cause.** One disk is a ground for a vote, and the handover begins only after the deadline.

**Open.** The vote stays. The member cannot tell this slot from an honest one with false deniers, so it would have to hand on before it votes. For 4
MiB that takes at least 12 MB, where about 10 fit (derived). `holdable_bytes = 0` closes it, but then a few false deniers can stall the chain for
good. That value was refused in a configuration, and is now taken: `thin_view` runs with it.

One fix is left to try, which an independent check found. With a plain erasure code over random takers, a member needs to send under five times the
blob, and needs no answer. So it could hand on about 1 MiB before it votes (derived), and builders could fall back to that size. It takes a new kind
of share, and that traffic from every member in a denied slot.

What is mended is that a chain accepts such a blob. The example chain's quorum is now more than the faulty third and any 5% of the validators
together, so an honest voter outlives any such crash. The chain interface asks the same of every chain.

A word from the holder that it has handed on was designed, and not built, since it would be either unsafe or never said. The holder knows only who has
answered it. If 60% keep silent, 35% say that they have their columns. But as many colluders can say that while a flood keeps the honest from hearing
the offers. So the word would have to trust the link, which is what `held` is there to avoid. It is sound only if more answer than can collude, and
wherever the honest are that many, a quorum of them is already enough.

**Test.** `a_blob_outlives_a_member_that_votes_for_it_and_dies_at_the_deadline` is expected to fail.
`a_final_blob_has_a_holder_left_after_any_twentieth_of_the_validators_have_crashed` and `tests/real-chain-holders` show the quorum.

**Cost.** The example's committee must have about three quarters of its validators. With 60% colluding no quorum is both safe and attainable.

**Found by.** The review of 2bef8d9.
