# settlement-50: a lagging node of a pool makes a prover call a valid certificate invalid

**Showed.** `generateCertificateValidityProof` claimed "invalid" for a root that the contract had just taken, if one node of a pool was less than five minutes behind (simulated).

**Cause.** The gateway checked that a node was current, and then asked for the latest block again, which another node could answer.

**Fix.** It judges at the very block that it has checked.

**Cost.** None.

**Test.** `a_lagging_node_proves_no_true_root_invalid`, in `crates/nitro`.

**Found by.** A search for the mistake of [settlement-48](settlement-48.md) elsewhere.
