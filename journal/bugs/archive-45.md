# archive-45: puts that a restore had lost were mended, but never relayed

**Showed.** A backup lacked puts of over an hour ago. The gateway mended them all, but called a list of 5 or 8 of their 20 slots complete. The relay sent both handovers, which shut the others out (real, twice).

**Cause.** The search for a term's puts read only the archive's receipts, and each slot only once. The notes give lost receipts back at one slot a second, so most came after the search.

**Fix.** The search reads the notes too. And a gateway that gives a put its receipt back also files that slot under `settlement/puts/`, where every gateway on the archive sees it.

**Not covered.** A handover that is sent before the gateway with those notes has started again still shuts its puts out. The manual has all of an archive's gateways started after a restore.

**Test.** `a_put_that_a_backup_lacks_is_found_for_a_relay_before_it_is_mended`. It shows that the slot is handed on for filing, but no test has the filing itself.

**Cost.** The search reads one file of `data_dir` for each slot. While one is unreadable, the list is not complete.

**Found by.** A tester, on real processes.
