# settlement-29: a Nitro store fails if one node of a pool is a block late

**Showed.** Each store got "not now" while `eth_call` reached a node that lacked the latest block.

**Cause.** `open_term` read the contract only at the head's hash.

**Fix.** It reads at `latest`, since an open term from any node is enough. Only an expiry is read again at the head's hash, so that a lagging node sends no poster to Ethereum.

**Test.** `a_lagging_node_neither_fails_a_store_nor_shows_an_expiry`, in `crates/nitro`.

**Cost.** One more call when the contract has expired.

**Found by.** A tester, on real processes.
