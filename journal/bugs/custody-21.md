# custody-21: one file that could not be deleted ended all expiry

**Showed.** 995 of 1,000 slots were kept (simulated).

**Cause.** The store stopped at the first error.

**Fix.** It warns of that file, and goes on.

**Test.** `crates/store/tests/keeping/expiry.rs`.

**Cost.** One warning in each slot until somebody removes the file.

**Found by.** The review of 2bef8d9.
