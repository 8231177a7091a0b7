# custody-28: with its clock behind, a node denied a slot that its join had left out

**Showed.** A restarted node was told of an old slot after the join, while its clock was before that slot's start. It never looked on its disk, and
said "absent" of columns that were there (simulated).

**Cause.** Only the clock said whether a slot that came after the join might be on the disk.

**Fix.** A slot that is announced after a later one is looked for too.

**Test.** `no_blob_is_lost_and_no_answer_is_wrong_in_seeded_histories`, in which it broke about one history in a hundred.

**Cost.** None.

**Found by.** The seeded histories of custody.
