# custody-25: a failed read of a band let a rival's replace it

**Showed.** One read failed at a restart. The band counted as missing, and a repair before the decision replaced it with a rival's (simulated).

**Cause.** Every error but a hung disk was taken to mean that there was no file.

**Fix.** A file that has never been read may be under any header, so it is not replaced before the decision. It is read again at each slot, and
whenever somebody asks for it, and the node does not say "absent" meanwhile.

**Test.** `accepted_columns_outlast_a_failed_read_at_a_restart`.

**Cost.** A file that can never be read is replaced only after the chain has decided its slot.

**Found by.** The review of 2bef8d9.
