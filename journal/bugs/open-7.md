# open-7: a builder signed two headers by accident

**Found by.** The project's own records, and then a tester on real processes.

**Showed.** A builder came back without its folder, with a lagging client and a clock 3 s slow, and published again. So did a standby with the primary's public address.

**Cause.** Only the builder's own disk, client, clock and configuration said whether the slot was taken.

**Fix.** A builder [claims](../claims.md) each of its slots at the validators before it signs. A standby behind a shared address hears no answers, so it never gets as far as claiming. Processes whose clients announce *different* addresses for one slot are still the chain's fault, and both sign.

**Test.** `builder_signs_twice` and `a_builder_that_has_lost_its_folder_has_no_right_to_a_slot_that_it_had_claimed`.

**Cost.** `/chain/v1/blobs` answers a round trip after the announcement at the earliest. A builder that hears from no validator between the announcement and the deadline publishes nothing.
