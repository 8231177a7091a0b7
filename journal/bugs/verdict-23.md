# verdict-23: a remote member misses where lanes have few honest sources

**Showed.** With 640 validators in 128 bands, of which 40% collude, one member of two did not hold a full blob in time, in six runs of six (real processes, the measured world), and in the simulator too.
With every round trip at 300 ms both miss, and with all nodes in Europe and North America neither does (simulated).

**Cause.** The size of a request was tuned for 27 honest sources a lane. It began at 4 pieces, was held to 8 in a lane that did not lag, and to an eighth of what the lane lacked.
With three sources, a lane's 512 pieces then took many round trips. The cap of 32, which we had suspected, was seldom reached (by reading).

**Fix.** All three limits grow with each custodian's share of its lane, up to the 72 strands that a request may list. Both members were then on time, the later at 3,191 ms (simulated, the measured world).
With the window still earned from 4 up, one of two missed.

**Test.** The scenario `remote-members`.

**Cost.** None where a band has 64 custodians or more. In a narrower one, a colluder that has delivered can sit on more leases.

**Found by.** [The runs of a member's true load](../a-devnet-that-keeps-time.md#a-members-true-load).
