# runtime-40: a newcomer whose clock had been put back sat out a slot that was announced late

**Showed.** A member joined with an empty folder and a clock that was 17 hours ahead. The clock was put right, and 10 s later a slot was announced, 4.6 s before its start.
The member said `restarted` and had no verdict, 21.5 s after its join (real processes).

**Cause.** If the clock was back before the join, the guard took the tenure to begin at the next announcement. It decides no slot that starts in its first 6 s.

**Fix.** It now counts back from that announcement by the tenure's age on the steady clock.

**Test.** `a_newcomer_whose_clock_is_put_back_decides_a_slot_that_is_announced_late_once_it_is_old_enough`.

**Cost.** None within [the claim](../../spec/verdict.md#restarts). A new tenure whose clock is wrongly put back by over 6 s can now also take a late announcement of a decided slot for a new one,
as it could a punctual one ([runtime-21](runtime-21.md)).

**Found by.** The promise check.
