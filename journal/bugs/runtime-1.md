# runtime-1: on a new chain, a kept folder voted the old chain's "available"

**Showed.** The chain was started anew under another ID, with no builder. All 5 nodes with kept folders said "available", and both members
among them signed the old header for the new chain (real processes).

**Cause.** The log found the earlier verdict by its slot's number alone, and the ballot signed whatever the log gave it.

**Fix.** `data_dir` is marked with its chain and its key, and another's is refused and left as it is. A folder without a mark is adopted ([runtime-31](runtime-31.md)). A
reset under the same ID passes the mark, so three more rules cover it. The guard admits no slot up to the log's newest. The ballot signs
only an "available" that this run has reached. And each record names its slot's randomness, so that once an announcement differs from it,
that verdict and all later ones get 409.

**Test.** `another_chain`, and `verdicts_of_a_chain_that_has_begun_anew_under_its_id_are_not_told`.

**Cost.** 8 bytes in each record. Records of earlier versions name no randomness, and are told as they are.

**Found by.** The review.
