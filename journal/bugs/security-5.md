# security-5: a node on another validator's backup gave that one's verdicts as its own

**Showed.** A node said "unavailable", was restored from a neighbour's backup, and then said "available" of the same slot (real processes).

**Cause.** Nothing in `data_dir` named its key.

**Fix.** That of [runtime-1](runtime-1.md): the folder is marked, and another key's is refused with status 2.

**Test.** `borrowed_folder`.

**Cost.** None.

**Found by.** The review.
