# custody-65: after a restart, a colluder overwrote the lines of a rejected slot

**Showed.** A node said `held` of one header, the chain accepted none, and the node restarted. A colluder's offer of a second header then replaced its columns, and the first blob could not be read (real).

**Cause.** Any decision was taken for the chain's word on which header counts, so files could be replaced before they had been read back. "No blob" names no header.

**Fix.** Only an acceptance lifts that bar, for bands, for the live slot's columns and for whole blobs alike.

**Test.** `columns_of_a_rejected_slot_outlast_a_rivals_offer_just_after_a_restart`.

**Cost.** A rejected slot whose file cannot be read at all is not repaired.

**Found by.** A tester, on real processes.
