# puts-6: a builder takes an offer before its slot, so it is published twice

**Showed.** With a notice of a whole slot and a builder's clock 300 ms behind, 5 of 480 durable puts were listed twice (real).

**Cause.** The test of whether an offer stands used a saturating difference, which any later slot passed.

**Fix.** An offer holds only from the slot that it names. It stays queued until then, even if that slot was announced a minute ahead.

**Test.** `an_offer_waits_for_the_slot_that_it_names`.

**Cost.** None.

**Found by.** A tester, on real processes.
