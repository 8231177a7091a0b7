# checks-9: three tests depended on the machine's speed

**Showed.** Real. With everything frozen for 250 ms of every 500 (`tests/support/stutter.py`), `slow_syncs`, `costly_datagrams`
and `tests/default-devnet` each failed.

**Cause.** They asserted deadlines by the wall clock.

**Fix.** The simulator holds each deadline, and real processes show the rest. `costly_datagrams` times the slots in which its
flooder was kept waiting for under 2% of the time, and says so of the others; `flooded-builder` and `flooded-members` hold the
deadline in any case. `tests/default-devnet` first simulates its scenario. It repeats a put after a 503, and bears late verdicts
only if the lab has measured its host as overloaded. `slow_syncs` simulates its slow disks.

**Test.** The three, under `stutter.py`.

**Cost.** On a busy machine the last two hold their deadlines in virtual time alone. On a quiet one they are as strict as before.

**Found by.** The review.
