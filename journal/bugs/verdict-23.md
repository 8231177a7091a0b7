# verdict-23: a remote member misses where lanes have few honest sources

**Showed.** With 640 validators in 128 bands, of which 40% collude, one member of two did not hold a full blob in time, in six runs of six (real processes, the measured world), and in the simulator too.
With every round trip at 300 ms both miss, and with all nodes in Europe and North America neither does (simulated).

**Cause.** Not shown. A lane has about three honest sources there, and some have one. A request asks for at most 32 pieces, and a source must earn that, so a lane's 512 take many round trips (an inference).

**Open.** Nothing was tried. The full size has 27 honest sources a lane. Bands this narrow take the lab's `band_custodians`, but a staked set or a thin view may come near them, and that was not run.
`member-load` keeps to two regions for this reason.

**Test.** The scenario `remote-members`, which is marked.

**Found by.** [The runs of a member's true load](../a-devnet-that-keeps-time.md#a-members-true-load).
