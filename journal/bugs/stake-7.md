# stake-7: colluders merged their stake, and no member was on time

**Found by.** A tester, in a simulator that was patched only to deal other stakes.

**Showed.** 60% of the stake was `ruthless`, with 41% in one key. None of 126 honest members was on time, against all with equal keys (simulated at full scale, seed 5201).

**Cause.** Streams went by a band's *size*, which was the square of its weight over the sum of its custodians' squared weights. One rich key took that from 78 to about 5.
An honest member then asked only ten custodians of a lane, while each honest custodian owed every hoarder 1,028 pieces in place of 70.

**Fix.** The size is gone. Each custodian's part goes by its *crowd*, which is its band's weight over its own. That does not depend on how the rest of the band's weight is split.

| Rule | Now goes by |
|---|---|
| The pieces owed, a member's portion, and the length of a request | The custodian's crowd, up to 256 |
| A member's sources | All with a crowd up to 256, and a lighter one with a chance of 256 over its crowd |
| The order of first tries, the landmarks, and a lane's strength | The sources' weights |
| The lottery of lanes | The band's number of custodians. Only the ratios between bands matter, and nobody chooses a key's bands. |

So any tenth of a band's weight owes a member a whole lane on average, in however many keys it is.

**Options that lost** (derived, not run).

- The size of what is left once the heaviest 60% is taken away. Colluders who split into cheap keys are then all that is left, and rich honest custodians would owe five pieces each.
  Any one figure for a whole band fails on one side, since a rich key among small ones looks the same whichever of them collude.
- Drawing more sources when the first ones fail. Hoarders would still be owed 1,028 pieces.

**Test.** The scenario `staked-merged`: 34 of 53 honest members were on time before, and all are now (scaled down).
At full scale, with `stake = "shares:0.41"` on seed 5201, all 108 honest voters that stayed up were on time, with a p99 of 2,615 ms (simulated, one slot cut at 4.1 s).
On the fresh seed 17391, all 152 were, with a p99 of 2,694 ms.
`staked-silent` without its stakes has the same `trace_hash` as before.

**Cost.** A change of the protocol for sets with stakes. Old and new programs disagree on some of the lanes and pieces owed, which can cost time but no safety.
Among 800 equal stakes under the same attack the p99 went from 3,172 to 3,265 ms (scaled down, one slot each).
Cheap keys can take their stake's share of up to 256 sources in a lane.

**Not changed.** A key that is too rich for the bands that it may keep weighs more in those. That raises its mates' crowds there, and lowers them elsewhere.
`larkspur search` does not vary the stakes.

**Why no test saw it.** A scenario could only have equal or Zipf stakes.
