# gateway-90: after an hour's outage, one queued put stalled its client's line

**Showed.** A gateway came back after 70 minutes with a durable put that it had offered. The put stayed queued, and all later puts of that client waited or got 503, with health at 200 (real). bb811bb2 was not affected.

**Cause.** `publish` and `outlast_offers` walk from the offer's slot onwards, and wait at each slot for its recent record or its expiry. The catalogue keeps one record fewer than the node keeps decisions, so the oldest decision had neither. By the time it expired, the next slot had become the oldest.

**Fix.** `read_back`, which every such walk uses, also gives up a slot whose record an hour of later ones has crowded out. To keep one more record lost by argument: records that are ahead of a lagging client would open the same gap.

**Test.** `an_offer_from_before_an_hours_outage_stalls_no_line`. Its slots drift by a millisecond, since exact ones hide the bug.

**Cost.** None known: such a slot was given up too, a slot later. The walk still waits for a slot at the hour's edge whose table nobody has any more, until that expires.

**Found by.** A tester, on real processes.
