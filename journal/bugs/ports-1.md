# ports-1: one API key takes all of a process's time

**Showed.** One key kept 32 requests waiting on each of some thousands of connections. No other key's put or get was answered in 150 s, and a validator with a gateway voted in none of five slots (real).

**Cause.** Once it had shown a key, each connection was a plain task. The runtime shares its time by task, and the chain's routes waited in the same queue.

**Fix.** Identified connections [take turns by party](../time-by-party.md), and are charged their processor time. One worker is left out of those turns. A connection that has shown the JWT secret needs none.

**Test.** `every_route_flooded` in `tests/operator_cases`, and the tests in `crates/http/src/shares.rs`.

**Cost.** Each poll of a client's connection costs a yield and two readings of the thread's clock. Clients' connections have one worker less. Neither was timed.

**Found by.** A tester, on real processes.
