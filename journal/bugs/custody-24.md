# custody-24: a live slot could save a rival's columns after the decision

**Showed.** A node whose clock was behind was still in a slot that the chain had decided, and replaced the accepted columns with those of another
header (simulated).

**Cause.** The live slot wrote to the disk by itself, past the archive's check of the header.

**Fix.** It hands its columns to the archive, which is now the only writer. A node whose columns are refused does not say "yes", and does not serve
them.

**Test.** `a_live_slot_does_not_save_a_rivals_columns_after_the_decision`.

**Cost.** None.

**Found by.** The review of 2bef8d9.
