# custody-81: a leaver kept a new disk waiting for slots that had expired

**Showed.** One of four validators left, custody was later lengthened, and a node got a new disk. After 13 minutes it still waited for 39 slots that had expired under the old period (in virtual time).

**Cause.** Peers' *expired* counted only once an attempt had shown an absence ([custody-70](custody-70.md)). That takes answers from four fifths of the slot's validators.

**Fix.** It also counts after an unanswered attempt, if 65% of all the slot's other validators say it, by heads and by stake (with `colluders_max` at 60%).

**Test.** `a_new_disk_does_not_wait_for_the_expired_slots_of_a_leaver`.

**Second fix.** If over a third of them had left, the node still waited. The same share of today's validators now does too. `a_new_disk_does_not_wait_for_expired_slots_after_half_have_left` failed before.

**Found by.** A tester, on real processes.
