# runtime-42: a slow sync and a restart make a member forget two headers

**Showed.** A member logged two headers while a sync took 7 s, and was restarted before the slot's start. It then voted "available", and the five others said `equivocation` (real).

**Cause.** By reading, the renewal that bars such a slot ([runtime-37](runtime-37.md)) shares the log's thread, and waits behind the sync.

**Open.** Nothing has been tried yet. The note needs no sync, so another thread could write it.

**Test.** `two_headers_in_a_slow_sync`, which is marked.

**Found by.** A tester.
