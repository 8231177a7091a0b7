# security-8: a signal during the start gave a wrong status, or was lost

**Showed.** A node that got SIGTERM while it looked for a router died of the signal. As process 1 it ignored it, and still ran 30 s later (real).

**Cause.** The handlers were installed last, after the key, the store and the search for a router.

**Fix.** One thread listens from the first moment. It ends the process with status 0 until there is something to stop in good order.

**Test.** `tests/operator_cases/early_signal.py`, with and without `container`.

**Cost.** One thread.

**Found by.** The review.
