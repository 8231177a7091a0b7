# runtime-9: in the example chain, one damaged record deleted all later ones

**Showed.** One bit was flipped in the first of 100 records. After `Store::open`, 0 of 13,000 bytes were left (a unit test).

**Cause.** Any bad record was taken for one that a crash had cut short, and the file was truncated there.

**Fix.** The file is truncated only if no valid record follows. Otherwise the member refuses to start, and leaves the file alone.

**Test.** `damage_to_one_old_record_does_not_delete_the_later_ones`.

**Cost.** An operator has to move a damaged folder away, after which the member syncs from its peers.

**Found by.** The review.
