# custody-29: a full blob of which only half of the columns pass takes minutes to hand on

**Showed.** Honest custodians had enough columns after almost four minutes, where an independent check asked for 90 s (simulated).

**Cause.** Every band must then reach an honest custodian, and 60% who accept and keep nothing cannot be told from those. That takes about twelve
rounds of 50 MB, and 90 s of a usual uplink carry under six (derived).

**Open.** No order of offers helps, since the holder learns nothing from an acceptance. Fewer spare cells lose whole parcels (custody-22), and bare
pairs would save only a fifth. The handover no longer ends before it is done (custody-4), and the holder serves readers meanwhile.

**Test.** `a_holder_hands_on_a_blob_of_which_half_of_the_columns_pass_within_ninety_seconds` is expected to fail. Its like with 240 s passes.

**Cost.** The blob depends on its holder for that long.

**Found by.** An independent check.
