# verdict-1: loss that a member could not see made it pass a withheld blob

**Showed.** Junk at a closed port, large datagrams whose fragments were lost, pulses at a short queue, or 35% loss under two headers each made members say "available" of a withheld blob (stories, and one real runtime behind a shaped link). `closed-port` fooled about 100 members (simulated, full scale).

**Cause.** The first copy of a pong showed that the link worked. Colluders sent many copies, so a link that lost most noes looked sound.

**Fix.** Pings go to a witness in trains, and a train counts only if each ping has exactly one pong (`pings.rs` in the `verdict` crate). Pongs bypass the replay filter, which would hide the copies. A train has two pings, and three or four in a thin view, where colluders are more for each honest witness. Where everybody answers, 41% of the words could be lost with every tick still full, so `working` is also capped by the share of trains that were answered. Raising the unnoticed share from 35% to 41% would have done that too, but would have lowered every limit.

A first form sent every ping as a train, at the old rates. In `crowded-liar` 125 of 437 honest nodes then missed (simulated, scaled down). Now only the pings that measure a window are trains, and a node outside the committee sends 400 a second for 550 single pings. One ping that draws two pongs would be cheaper still, but crosses the uplink once and not twice, and so would notice loss both ways only from 50% of the words on (derived).

**Test.** The stories in `fooled::links`, `real_link`, the rules in `rules/pings.rs`, and `closed-port`, which now expects nobody to be fooled. The histories draw unseen floods with repeated pongs, and find the planted bug `CopiesOfAPongAreFiltered`.

**Cost.** A member sends 60% more pings while it listens, and another node 45% more, and a fifth more subscriptions. With the trains at first, the committee's p99 in `hostile-silent` went from about 2,800 to 2,820 ms, and in `hostile-worst` stayed at about 3,320 (simulated, full scale, three seeds). For crowded hosts see checks-2. A network that duplicates datagrams now looks lossy. A witness that is not upgraded does not answer a whole train. Loss that spares colluders is still unseen: see admitted-2.

**Found by.** The review; the project's own limits admitted it.
