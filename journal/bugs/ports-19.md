# ports-19: a removed API key keeps working if another entry is wrong

**Showed.** After a SIGHUP, a leaked key still put, since its replacement's file had mode 644 (real).

**Cause.** One wrong entry dropped the whole reload. Since d369b727 the usual umask makes one.

**Fix.** A list that is refused still revokes every key that it lacks. An entry whose file cannot be read keeps the key of that name.

**Not covered.** A configuration that does not load still changes nothing.

**Test.** `tests/operator_cases/revoked_beside_a_mistake.py`.

**Cost.** A client whose new key is refused has no key until the file is put right.

**Found by.** A tester, on real processes.
