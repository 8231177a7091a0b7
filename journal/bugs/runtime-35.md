# runtime-35: a newcomer whose clock jumped ahead took a slot on, and recorded nothing

**Showed.** `client_catches_up` failed. Its node joins, its clock then jumps by seven minutes, and a slot starts 3 s later. The node had no verdict on it (real).

**Cause.** Since [runtime-34](runtime-34.md) a new tenure's wait runs on the steady clock. That wait was 8 s, while the slots that it may take on start from 6 s after its join by the wall clock.

**Fix.** The wait, and so the longest short break, is now those same 6 s. The proof holds for any length, and the wait no longer delays any verdict of a node whose clock is steady.
A node whose clock jumps by more, just after its join, can still lose that one slot. The other way was to call the test wrong, since it lets the jump stand in for a wait. We kept the test.

**Test.** `client_catches_up`, unchanged.

**Cost.** A break of 5.5 to 7.5 s now loses the open slot, which widens [runtime-27](runtime-27.md). The tests that came with runtime-30 pinned the 8 s, and now pin 6 s.

**Found by.** CI.
