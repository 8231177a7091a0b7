# custody-13: repair backed off past the hour

**Showed.** A blob that was accepted after a quarter of an hour, or whose old disks came back then, was still lacking at the end of its hour
(simulated).

**Cause.** The wait grew sevenfold with each attempt, and a decision ended it only if the header changed.

**Fix.** A slot that is known to have had a blob waits two minutes at most, and an acceptance ends the wait.

**Test.** `a_blob_that_is_accepted_after_a_quarter_of_an_hour_is_fetched`, and its like in `crates/store/tests/keeping/restoring.rs`.

**Cost.** A line that the builder has spoilt is sought every two minutes of its hour.

**Found by.** The review of 2bef8d9.
