# custody-29: a full blob of which only half of the columns pass takes minutes to hand on

**Showed.** Honest custodians had enough columns after almost four minutes, where an independent check asked for 90 s (simulated).

**Cause.** Every band must then reach an honest custodian, and 60% who accept and keep nothing cannot be told from those. That takes about twelve
rounds of 50 MB, and 90 s of a usual uplink carry under six (derived).

**Open.** No order of offers helps, since the holder learns nothing from an acceptance. Fewer spare cells lose whole parcels (custody-22), and bare
pairs would save only a fifth. The handover no longer ends before it is done (custody-4), and the holder serves readers meanwhile.

*Tried: the whole blob to one taker in each round,* so that one honest taker is enough. Only the holder's half was built. In ten runs with other draws, an honest node had the blob after
25 to 200 s, and within 90 s in eight of them, where bands took 228 s (simulated). That is better, and still no bound: five copies fit in the time, and all go to colluders one time in ten (derived).
It was not kept. A taker would have to keep a whole blob on another's word, which takes a new kind of offer, and the blob would again be on one disk. It is the best that is left to try.

**Test.** `a_holder_hands_on_a_blob_of_which_half_of_the_columns_pass_within_ninety_seconds` is expected to fail. Its like with 240 s passes.

**Cost.** The blob depends on its holder for that long.

**Found by.** An independent check.
