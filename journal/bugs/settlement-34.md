# settlement-34: a batch of whole words turns invalid when its contract is replaced

**Showed.** A contract of bb811bb2 and a new one took a root in the same Ethereum block. Once `contract` was changed without `earlier`, a batch of 64 bytes that had been valid was invalid (real).

**Cause.** The check for another contract was skipped if the anchors were equal. That was sound until a32b1d21 made new contracts refuse such lengths.

**Fix.** If the chain may have had an unlisted contract, a refused length is final only if the logs of that block show that no other contract took the root. Otherwise the answer is "not now".

**Test.** `a_shared_anchor_empties_no_batch_of_an_unlisted_contract`.

**Cost.** Four more calls for such a batch. Without `earlier`, a node that lacks those logs stalls on it, and so does any node if a poster forges such a log.

**Rejected.** To say "not now" without the logs would stall every chain that has had only one contract.

**Found by.** A tester, on real processes.
