# custody-58: with slots of 2 s, a leaver or a newcomer could not confirm

**Showed.** Both said `unconfirmed` after 120 s, of a readable blob of 20 kB (real).

**Cause.** A node outside the current set paused its downloads until 2 s into each slot, whatever the timing, and the next slot is current from 1.8 s.

**Fix.** That pause shrinks with the deadline. Four more fixed times now follow the timing too: what counts as a blob that outlasts a slot, the time that a late confirmation has, which a long live slot could use up,
the time from which copies are offered, and how long a band stays in memory.

**Test.** `a_leaver_confirms`, under ten timings, and `a_confirmation_outlasts_a_long_live_slot`.

**Cost.** None with the default timing. Where the deadline is late, a confirmation that must fail takes longer to say so.

**Found by.** A tester, on real processes.
