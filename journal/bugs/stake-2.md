# stake-2: 4,000 validators at home lose a full blob against 60% who lie or keep quiet

**Showed.** Against `ruthless`, no member was on time (simulated at full scale, and again on a fifth of the nodes once [stake-1](stake-1.md) was fixed).
Against liars none of 139 was either (`mid-4000` at full scale, seed 73019, one slot cut at 4.1 s), though that scenario passes scaled down. A member had only about as many yeses as there are
honest nodes. The lab's liars probably got no columns to say "yes" about, since their copies wait behind the streams (an inference).

**Cause.** The uplinks. No count passes, so every member streams the blob, and a custodian cannot tell a colluding member from an honest one. So each gets as much as an honest one. This is **derived**, with the sizes of pieces
that [a trace](../narrow-downlinks.md) showed:

| On the 1,400 honest uplinks, which together carry 4.375 GB/s | GB | s |
|---|---|---|
| 400 seats go to 381 validators, of whom 362 are up. Each streams 62 lanes of 512 pieces, at 1,123 B. | 12.9 | 2.95 |
| Each honest node gets one copy of its two lanes, at 1,355 B a piece. | 1.9 | 0.44 |
| **All, with no sample, request, bitmap or wasted piece** | **14.8** | **3.39** |
| What they carry from 0.4 s, when they fill, to 3.52 s, when the last piece is due | 13.7 | 3.12 |

So the floor is 27 Mbit/s, and narrower bands would lower it only to 26. Samples for colluders took [another 3.1 MB of each uplink](../chains-at-full-scale.md#4000-validators-at-home), which would make it 35.
The 133 honest members alone would need 1.5 s, so the bound rests on colluders who ask just as they do.

**Open.** Only a shorter blob, a smaller committee, wider uplinks or a later deadline can close it. A node and `doctor` say beforehand how long a blob the committee holds, and builders
[fall back to that](../chains-at-full-scale.md#4000-validators-at-home).

**Test.** The scenario `mid-4000-ruthless`, which is marked. `mid-4000` had been changed to liars after it failed, and so had hidden this.

**Found by.** [The first runs with stakes](../stake.md).
