# custody-9: "confirmed" of a file that was gone or damaged

**Showed.** A node said "confirmed" eight slots after the file was removed or cut to 32 bytes, and gave a header of zeros for a file of zeros (real).

**Cause.** Blobs were never read back, a listing believed any 32 bytes, and damage that a load found did not reach the chain interface.

**Fix.** A blob that a listing lacks is lost at once. The others are read back in turn, and the header's ID is stored twice, so that a listing can
check it. A blob that is lost, or fails to be read three times, is fetched again, and that confirmation's events correct what the client is told. A
blob that has expired is no longer called confirmed.

**Test.** The stories of damage in `crates/store/tests/keeping/holder.rs`, and the operator cases `damaged_blob` and `stale_confirmation`.

**Cost.** A node that holds any blob reads at least one back in each slot, which takes a quarter of a second for a full one (derived). "Confirmed" can
be one pass old: six minutes, or 25 with a blob of every slot (derived).

**Found by.** The review of 2bef8d9.
