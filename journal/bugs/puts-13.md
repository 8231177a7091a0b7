# puts-13: a gateway on a foreign archive gives 404 for a published durable put

**Showed.** A gateway that started without its volume denied a put that another gateway on that archive had published (real).

**Cause.** A missing outcome counted as no outcome, in any archive.

**Fix.** The archive's identity is checked before a status other than `published`, before a put is queued, offered or ended, and before a recalled put goes on.

**Test.** `an_unmounted_archive_denies_no_durable_put`.

**Cost.** One more read of the archive at each of those steps, which callers share.

**Found by.** A tester, on real processes.
