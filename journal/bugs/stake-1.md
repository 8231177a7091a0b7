# stake-1: in a set with stakes, members dropped the pieces that they had asked for

**Showed.** Among 4,000 equal stakes against 60% `ruthless`, none of 123 members held a blob of 13.8 MiB in time, though the builder's fallback was 14.1 MiB (simulated at full scale).
Each took in about 60 MB, and confirmed the blob only after 11 s. 6.4 million datagrams were dropped as misdirected.

**Cause.** A lane finds the sender of a piece by binary search. With stakes its sources were drawn by weight, and were left in that random order.

**Fix.** `Lane::new` sorts them.

**Why no test saw it.** Every scenario with stakes passed by count, or expected no "available". The one run that needed streams had a full blob, whose miss we put down to the uplinks alone.

**Test.** The scenario `staked-silent`: none of its 4 honest members was on time before, and all are now.

**Found by.** A run that was meant to show that [the fallback passes](../chains-at-full-scale.md).
