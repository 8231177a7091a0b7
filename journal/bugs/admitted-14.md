# admitted-14: an offer that took over 2 s was published twice

**Showed.** A renewal that reached the builder after it had cut its blob was a new offer, so the next blob had the payload too. The
project's journal said so, and no test showed it.

**Cause.** An offer did not say which slot it was for, and a margin of 2 s stood in for that.

**Fix.** Each offer names its slot's start, in a header. A builder that has already put the payload in that slot's blob, or a later one,
answers 202 and queues nothing. Older builders ignore the header, so the margin stays for them.

**Test.** `a_late_offer_is_not_taken_twice_nor_after_the_slot_that_follows_its_own`.

**Cost.** A new header on the offer port. `OfferServer::next_blob` takes the slot's start.

**Found by.** The project's own records.
