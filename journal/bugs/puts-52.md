# puts-52: an old `data_dir` makes a published put `queued` again

**Showed.** `data_dir` went back to when a put was queued, and 2,000 others had come since. Its status was `queued` until the ledger had been searched, which takes a chain (simulated). It was not offered again.

**Cause.** A checkpoint keeps only the last 1,024 ended puts, so the old record was the only one, and a status trusted it.

**Fixed.** While a put of an earlier run is being searched for or read back, its status asks the archive for a confirmed copy. The test is `an_old_data_dir_queues_no_published_put`.

**Found by.** A tester, by reading.
