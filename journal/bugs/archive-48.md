# archive-48: on a chain that decides late, a new standby archived the hour's blobs whole

**Showed.** Decisions came three slots late. A standby joined the archive of a running gateway, copied every rollup's blobs, and warned of lost notes (real, two runs of two).

**Cause.** [archive-26](archive-26.md) took a record that a new gateway had to write, for a slot that began two slots before its join, as proof that no gateway was running. With late decisions every gateway writes such records.

**First fix.** The slot had to be older than the chain's lag explained. On a chain that decides in epochs the lag varies, and the standby still copied the hour.

**Fix.** [The guess is gone.](../restores-without-guesses.md) A start copies only what is listed in the archive's own namespaces and has no receipt.

**Test.** `decisions_in_epochs_feign_no_unattended_archive`, which failed before, and `a_joiner_keeps_no_blob_whole_however_late_decisions_are`.

**Found by.** A tester, on real processes.
