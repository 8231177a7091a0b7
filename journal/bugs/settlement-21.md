# settlement-21: with a lagging Ethereum node, a gateway claims that a valid Nitro certificate is invalid

**Showed.** The contract said true, and `generateCertificateValidityProof` gave `0x00` (real).

**Cause.** A missing receipt counted if the node's head was under five minutes old.

**Fix.** If the proof is true and only the receipt is missing, the gateway waits for a block from after the call, and says "not now" if none comes in 40 s.

**Test.** `only_a_block_from_after_the_call_…`, in `crates/nitro`.

**Cost.** Such a call takes a block. For a slot whose certificate the gateway lacks, the five minutes remain.

**Found by.** A tester, on real processes.
