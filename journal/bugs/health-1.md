# health-1: a gateway that can confirm no put stays at 200

**Showed.** With its UDP dropped, or with a client that gave no decisions, every put got 503 after 64 s. `/health` stayed 200, so a load balancer never switched (real).

**Cause.** Health looked at the archive, the builders and `data_dir`, and not at the ledger.

**Fix.** It is 206 while the ledger lags the decisions by two slots, while decisions are later than both their usual delay and a put's timeout, before the ledger's first slot, and while puts wait for many records after a start. The gateway also reads the start of each new blob, and is unready after three failures in a row.

**Failed first.** The ledger's growth alone stood for the reads. But a standby on the same archive wrote the records, and `/health` stayed 200 (real).

**Not covered.** A client whose decisions are steadily minutes late looks like a chain that decides late.

**Test.** The tests in `hard_cases/readiness.rs`.

**Cost.** One short read for each blob. On a chain that decides whole epochs, a gateway can be unready until it has seen two of them.

**Found by.** A tester, on real processes.
