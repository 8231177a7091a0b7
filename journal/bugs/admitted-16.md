# admitted-16: a restart filled every quota

**Showed.** The guide said so: a key that had spent its quota could put again as soon as its gateway had restarted.

**Cause.** Quotas were kept in memory.

**Fix.** What a key has spent is written to `data_dir` before a put is confirmed, and read back at its first put after a start. Puts that
are still waiting are left out, so those that a stop cuts short are free.

**Test.** `a_restart_fills_no_quota_and_charges_for_no_put_that_it_cut_short`.

**Cost.** A small synced write before the puts of a key with a quota are answered.

**Found by.** The project's own records.
