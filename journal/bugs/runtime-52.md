# runtime-52: in the example chain, one peer with wrong blocks stalled a validator's sync for good

**Showed.** One peer, which had no validator's key, served another chain's blocks. A validator that had lost its disk stayed at block 1, in one sync of a few (real).

**Cause.** The engine fetches five blocks ahead. If one that it has put by turns out wrong, its sync is never told, and never asks again. Nor did it for a block that the application refused.

**Fix.** A member that is behind asks again for its next block every 2 s, of a peer that is drawn at random.

**Test.** `tests/real-chain-stranger`. Without the fix it failed at the twentieth loss.

**Cost.** A block that takes over 2 s to arrive is fetched twice. Each wrong answer still costs up to 2 s.

**Found by.** A tester.
