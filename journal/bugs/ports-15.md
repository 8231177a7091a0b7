# ports-15: a request waits for ever behind a hung folder

**Showed.** By reading: once 64 requests to a folder hang, every later one waits for a turn that never comes, and with it a durable put, a status or a call for history.

**Cause.** A request's timeout began only with its turn. A plain timeout on the wait would not do, since a blob of small payloads queues thousands of sound requests.

**Fix.** A request stops waiting when all that have a turn are 10 s overdue. That counts as a failure of the store.

**Test.** `only_a_wait_behind_hung_requests_times_out` in `crates/objects`.

**Cost.** None.

**Found by.** A tester, by reading.
