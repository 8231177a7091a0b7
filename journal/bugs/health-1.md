# health-1: a gateway that can confirm no put stays at 200

**Showed.** With its UDP dropped, or with a client that gave no decisions, every put got 503 after 64 s. `/health` stayed 200, so a load balancer never switched (real).

**Cause.** Health looked at the archive, the builders and `data_dir`, and not at the ledger.

**Fix.** It is 206 while the ledger lags the decisions by two slots, while decisions are later than both their usual delay and a put's timeout, before the ledger's first slot, and while puts wait for many records after a start. The gateway also reads the start of each new blob, and is unready after three failures in a row.

**Failed first.** The ledger's growth alone stood for the reads. But a standby on the same archive wrote the records, and `/health` stayed 200 (real).

**Steadily late decisions.** Such a client looked like a chain that decides late. While decisions are too late for puts, the gateway now asks its reporters in each slot, and is unready if one is two decisions ahead twice in a row. If the chain itself is that late it stays ready, since durable puts work and no standby does better. It also does if every reporter is as late, or silent.

**Test.** The tests in `hard_cases/readiness.rs`, and `a_client_that_is_steadily_too_late_makes_a_gateway_unready`.

**Cost.** One short read for each blob. On a chain that decides whole epochs, a gateway can be unready until it has seen two of them.

**Found by.** A tester, on real processes.
