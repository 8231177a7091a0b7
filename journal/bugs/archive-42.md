# archive-42: a failed probe made an object seem missing

**Showed.** While a store refused 30% of requests, a second gateway once answered 404 to the status of a published put. With only the reads of outcomes and the writes of probes refused, it did 20 times in 20 (real).

**Cause.** After a failed read, `insist` probes the store and passes on the probe's error. If the probe's write failed and its name had never been written, that error was "missing". Every caller took it for its own object's.

**Fix.** A probe that fails says only that the store is unreachable.

**Test.** `a_probe_that_was_never_written_denies_no_outcome`.

**Cost.** None.

**Found by.** A tester, on real processes.
