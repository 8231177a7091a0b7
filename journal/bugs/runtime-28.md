# runtime-28: a disk that slows down without warning makes an "unavailable" late

**Showed.** A member whose syncs went from no time to 600 ms at a slot's start gave up 450 ms before the deadline (virtual time).

**Cause.** It times its disk last 2 s before the start.

**Open.** To be on time whatever the disk does next, a member would have to give up at the start of every slot. Timing the disk within the
slot would only move the moment, and would delay an "available" behind it. No vote is lost, since a late or missing verdict means
"unavailable".

**Test.** `a_member_whose_disk_slows_down_as_the_slot_starts_is_on_time`, which is marked as expected to fail.

**Found by.** The review, as what runtime-11 leaves.
