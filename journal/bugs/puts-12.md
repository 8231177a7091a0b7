# puts-12: a ready gateway holds every put while it catches up

**Showed.** On an empty S3 archive and an hour-old chain, a put took 49 s with `/health` 200, where bb811bb2 took 13 s (real).

**Cause.** The fix of [puts-3](puts-3.md) has puts wait for the last half hour's records, and health looked only at the latest one.

**Fix.** `/health` is 206 while puts wait for more than 16 records.

**Test.** `a_gateway_is_ready_only_once_puts_need_not_wait_for_its_ledger`.

**Cost.** A restarted gateway is ready only after its first decision. The wait itself stays.

**Found by.** A tester, on real processes.
