# archive-48: on a chain that decides late, a new standby archived the hour's blobs whole

**Showed.** Decisions came three slots late. A standby joined the archive of a running gateway, copied every rollup's blobs, and warned of lost notes (real, two runs of two).

**Cause.** [archive-26](archive-26.md) took a record that a new gateway had to write, for a slot that began two slots before its join, as proof that no gateway was running. With late decisions every gateway writes such records.

**Fix.** The slot must be older than the chain's lag explains. The lag is the least distance that this run has seen between the latest announced slot and the latest decided one. So a client that is slow to catch up delays the copy, and cannot prevent it.

**Open.** The lag may later be less than it was at the join, as on a chain that decides in epochs. The standby then still copies the hour. Decisions do not say when they were made, so that looks like a client that is catching up.

**Rejected.** To count only the decisions that come just after the join would let a slow client hide a lost put, which is worse than a needless copy (by argument).

**Test.** `late_decisions_neither_feign_nor_hide_an_unattended_archive`, which failed before. `decisions_in_epochs_feign_no_unattended_archive` is marked.

**Cost.** After a real loss, the copy begins only once the client has told a decision two slots past the first missing record.

**Found by.** A tester, on real processes.
