# runtime-2: in the example chain, under a third could finalise a blob that did not exist

**Showed.** 3 of 10 validators, with committees of 5, finalised a made-up blob in 24 of 300 slots (a unit test).

**Cause.** A quorum is more than half of the committee, which could be fewer than a third of the set.

**Fix.** A genesis or a change is refused unless a committee has two thirds of the validators. More than half of that is more than a third of all.
Also demanding a third of the set in each quorum lost: with a small committee it is safe, but the faulty third could block every blob.

**Test.** `fewer_than_a_third_of_the_validators_cannot_finalise_a_blob_that_does_not_exist` and `the_validators_cannot_outgrow_the_committee`.

**Cost.** The example's set cannot grow beyond one and a half times the committee of its genesis. [custody-1](custody-1.md) has since raised both the
quorum and the committee.

**Found by.** The review.
