# runtime-56: evidence was reported before it was on disk, and lost if one write failed

**Found by.** Two testers, on real processes.

**Showed.** Eight nodes served evidence of two headers. After one failed sync, ten seconds of a full disk, or a power cut, at most two still had it. All kept the verdict `equivocation`.

**Cause.** The custody thread tried the write once, and nobody heard the outcome. The event and the routes used a copy in memory. The verdict went to the disk on another thread.

**Fix.** Evidence goes through the verdict log's queue, ahead of its verdict. It stays in memory until it is written, which is tried again before the verdict, whenever the log is prepared for a slot, and at a stop.
`/health` fails meanwhile. The event follows the sync, and the routes read only the disk.

**Test.** `a_failed_write_of_evidence_is_repeated_and_nothing_is_reported_meanwhile` and `unsaved_evidence_is_written_before_its_verdict_and_at_a_stop`.

**Cost.** A verdict against a cheating builder waits for two more syncs. A node whose disk is failing reports no evidence until that ends, and keeps only the latest four bad encodings for so long.
