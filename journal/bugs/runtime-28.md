# runtime-28: a disk that slows down without warning makes an "unavailable" late

**Showed.** A member whose syncs went from no time to 600 ms at a slot's start gave up 450 ms before the deadline (virtual time).

**Cause.** It timed its disk last 2 s before the start.

**Narrowed.** A member that has no header 1.5 s into the slot now times its disk once more, and that case is on time. It is not done once a header has come, since an "available"
would wait behind the timing and could lose its vote. Two syncs to time the disk and one for the verdict fit only if each takes under 830 ms.

**Open.** That attempt moves the moment, as expected: a disk that slows down at 3 s still makes the verdict late (virtual time). To be on time whatever the disk does next, a member would have to give up at the start of
every slot, which breaks promise 4. No vote is lost, since a late or missing verdict means "unavailable".

Nor can the sync be made beforehand. A note that means "unavailable, unless an "available" follows" could be durable at the announcement, and be told at the
deadline. But a disk that has only that note is then one of two things: the original, whose "unavailable" has been told and must stand, or an image from
before an "available" that has been voted. After a reboot nothing tells them apart ([runtime-27](runtime-27.md)), so either answer breaks promise 3. So a
verdict needs a sync that begins after it is reached, and a disk that can take any time can make that late. This part is an argument, and was not built.

**Test.** `a_member_whose_disk_slows_down_as_the_slot_starts_is_on_time` for what is fixed. `a_member_whose_disk_slows_down_just_before_it_gives_up_is_on_time` is marked as expected to fail.

**Cost.** One more sync for a member, in a slot whose header is late or missing.

**Found by.** The review, as what runtime-11 leaves.
