# custody-37: files of slot numbers that were far too high never expired, and pushed out true ones

**Showed.** Such a file was still there after an hour. With 300 of them on the disk, a restart whose join named only the newest slot deleted slots that
were minutes old (simulated). A chain that begins anew under its ID leaves such files too.

**Cause.** Expiry took a higher number for a later slot. So these files were never old, and they took the places of the newest slots, which the store spares
whatever the node says.

**Fix.** Slots above all that this run has written take none of those places. And each time that an hour's worth of new slots have been announced within a
slot of their start by the node's clock, it deletes the files of slots that are still to come. So neither a wrong clock nor a client that replays old slots
deletes anything.

**Test.** `the_files_of_a_slot_number_that_was_far_too_high_are_deleted_after_an_hour`, and `slot_numbers_that_were_far_too_high_push_out_no_later_slots`.

**Cost.** For that hour the disk holds both. A node that never runs for an hour, or whose clock is over 12 s off, keeps such files.

**Found by.** A lead in this journal.
