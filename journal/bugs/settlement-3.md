# settlement-3: with a put in every slot, relays fall behind until the contract expires

**Showed.** With terms of 15 slots and one block in six missed, two healthy relays let the contract expire after 16 minutes. It lacked 19 of 79 roots, and half of the transactions were reverted (real).

**Cause.** A relay waited for each receipt, so it landed one root in a block at most. The handover waited behind all roots of its own term. A second relay picked the same root each time.

**Fix.** In [the relay's rounds](../relay-rounds.md) up to 48 roots wait for a block. A handover waits only for the term before. A relay that loses a race stands by.

**Test.** `load::*`, in `crates/relay/tests/stories`. On an EVM, the case `settlement_ten_terms`.

**Cost.** The account must cover 48 transactions at once. If the active relay dies, the other takes 30 to 60 s to take over.

**Found by.** A tester, on real processes.
