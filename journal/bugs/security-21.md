# security-21: one early vouch had every node drop the builder's data

**Found by.** A tester, on real processes.

**Showed.** A validator with a millionth of the stake sent each node one `Vouch` for a made-up header, before the slot began. Every node said `no_header`, in every slot.

**Cause.** The endpoint distrusted a sender if its message cost a signature check and *any* counter of dropped messages moved meanwhile. The first page costs that check, and the same call refuses the
early vouches. So the first page's sender, mostly the builder, was shut out for the slot.

**Fix.** Each check of a signature now says itself that it was in vain, and only that counts. The sampler and the fetcher could blame the wrong sender in the same way, and no longer can.

**Test.** `one_peers_refused_message_does_not_get_another_distrusted`.

**Cost.** None.
