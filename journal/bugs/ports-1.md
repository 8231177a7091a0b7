# ports-1: one API key takes all of a process's time

**Showed.** One key kept 32 requests waiting on each of some thousands of connections. No other key's put or get was answered in 150 s, and a validator with a gateway voted in none of five slots (real).

**Cause.** Once it had shown a key, each connection was a plain task. The runtime shares its time by task, and the chain's routes waited in the same queue.

**Fix.** Identified connections [take turns by party](../time-by-party.md), and are charged their processor time. One worker is left out of those turns. A connection that has shown the JWT secret needs none.

**Test.** `every_route_flooded` in `tests/operator_cases`, and the tests in `crates/http/src/shares.rs`.

**Cost.** Each poll of a client's connection costs a yield and two readings of the thread's clock. Clients' connections have one worker less. The cheapest request takes 25 to 28 µs of processor time, where bb811bb2 took 15 to 18. Sixteen connections get 25,000 to 30,000 such answers a second, for 36,000 to 43,000 (real, on two cores shared with the client, three alternating runs each).

**Found by.** A tester, on real processes.
