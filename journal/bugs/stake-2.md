# stake-2: 4,000 validators at home lose a full blob against 60% who lie or keep quiet

**Showed.** Against `ruthless`, no member was on time (simulated at full scale, and again on a fifth of the nodes once [stake-1](stake-1.md) was fixed).
Against liars none of 139 was either (`mid-4000` at full scale, seed 73019, one slot cut at 4.1 s), though that scenario passes scaled down. A member had only about as many yeses as there are
honest nodes. The lab's liars probably got no columns to say "yes" about, since their copies wait behind the streams (an inference).

**Cause.** The uplinks. No count passes, so every member streams the blob, and a custodian cannot tell a colluding member from an honest one. About 380 members at 37 MB each
are 14 GB. The 1,400 honest uplinks of 25 Mbit/s carry 13.8 GB between 0.4 s and 3.55 s, when a member gives up, and one copy of each node's two lanes takes 2.4 GB of that (derived).
Narrower bands would save half of the latter, which is not enough.

**Open.** Only a shorter blob, a smaller committee, wider uplinks or a later deadline can close it. A node and `doctor` say beforehand how long a blob the committee holds, and builders
[fall back to that](../chains-at-full-scale.md#4000-validators-at-home).

**Test.** The scenario `mid-4000-ruthless`, which is marked. `mid-4000` had been changed to liars after it failed, and so had hidden this.

**Found by.** [The first runs with stakes](../stake.md).
