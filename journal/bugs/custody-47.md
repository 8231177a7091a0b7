# custody-47: an old handover could reach too few honest custodians in ten minutes

**Showed.** In one of 10,000 seeded histories a holder had not handed its blob on ten minutes after the faults had ended (seed 3027, virtual time, 64 validators). Of its twenty offers in that time, sixteen went to colluders.

**Cause.** Colluders had used up the rounds that follow each other at once. From then on there was one round in two minutes, and five rounds leave a band without an honest taker too often.

**Fix.** After the longest pause, a round that has takers is followed by one more at once.

**Test.** `tests/custody-histories`, with its seeds and limits as they were.

**Cost.** Colluders who accept every offer of an old blob now draw twice as much of the holder's idle uplink (derived).

**Found by.** CI.
