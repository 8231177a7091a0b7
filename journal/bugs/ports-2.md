# ports-2: durable puts wait with their payloads in no ration

**Showed.** 64 durable puts of 31 MiB, in a stall of the store of 9 s, took a gateway to over 1 GB (real).

**Cause.** The route gave up the upload's claim before the put had read the archive and been admitted.

**Fix.** It keeps the claim until it answers. The same load took 173 MB (real).

**Test.** The case `durable_puts_in_a_stall`.

**Cost.** In such a stall, further uploads wait or get 503.

**Found by.** A tester, on real processes.
