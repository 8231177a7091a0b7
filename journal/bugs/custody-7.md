# custody-7: a drip and a spoilt column kept a blob from every gateway

**Showed.** With one true pair a second from a colluder, reading a blob's table took 15.5 s, and a gateway allows 12 (simulated). A gateway then had
no record of the slot after 120 s (real).

**Cause.** A reader tried the next way only when the present one stalled, and a colluder's cells counted as progress. Each of a gateway's attempts
began from nothing, with the same time.

**Fix.** While a way is left, a reader adds it 1.2 s after its downlink could have carried what it wanted, whatever has come. A gateway doubles its
patience with each attempt at the same bytes that runs out of time with a header in hand, up to eight times. A get still has a minute in all.

**Test.** `crates/protocol/tests/custody/reading.rs`, `dripped_column.rs`, `spoilt_table.rs` in the gateway's histories, and the operator case
`dripped_table`.

**Cost.** A read from slow custodians asks for other columns sooner, and so fetches some that it will not need.

**Found by.** The review of 2bef8d9.
