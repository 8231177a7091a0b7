# keys-1: colluders that shared a network key shared a seat

**Showed.** With 27 honest custodians of 78, and the colluders on three network keys, 8.2% of pieces reached no honest relay, where 0.1% did with distinct keys (a Monte Carlo model of the circle).

**Cause.** A seat hashed only the pair's secret and the randomness. A set's own keys all differ, but its network keys need not. So colluders sat in blocks, each long enough to use up a distributor's rounds.

**Fix.** Where either party has a network key, the seat also hashes both numbers. To refuse such a set would let one colluder stop every node by copying a key, on a chain that does not check.

**Test.** `validators_that_share_a_network_key_do_not_share_a_seat`.

**Found by.** An independent check.
