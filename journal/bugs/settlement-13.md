# settlement-13: one stale answer ends the relay, which calls a live contract dead

**Showed.** One call reached a syncing node, and the relay ended with "deploy a new one". A new relay ended if its node was still before the deployment (real).

**Cause.** It compared the time of one latest block with the state of another.

**Fix.** Each read names its block by hash. The relay ends only if the final block shows the expiry. It calls an address wrong only after 30 s, and only if the node's head is recent.

**Test.** `a_syncing_node_…`, `only_a_final_block_…` and `a_new_relay_waits_…`, in `crates/relay/tests/stories`.

**Cost.** A relay ends 13 minutes after an expiry, and on anvil after 64 more blocks. It warns at once.

**Found by.** A tester, on real processes.
