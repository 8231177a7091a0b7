# custody-67: with stakes and one band, a blob stayed on a poor member, and the others called it lost

**Showed.** A builder gave its blobs to one member with 0.01% of the stake. The other honest nodes reported them as lost, and five of six were gone once it was killed (real).

**Cause.** A node whose own band is the blob makes no offers, and repairs asked for the manifest only those that they drew by stake.

**Fix.** Once draws by stake repeat, a repair asks the members. In so small a network it also seeks holders among all validators as soon as the usual ways fail, and no accepted slot is lost before that ([repair](../repair.md)).

**Test.** `a_poor_validator_whose_own_band_is_the_only_copy_is_found`.

**Cost.** One more datagram to each validator for each failed attempt.

**Found by.** A tester, on real processes.
