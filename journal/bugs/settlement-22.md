# settlement-22: a signer that has left the validator set stops signing after an hour

**Showed.** One of five signers left. An hour later it had no peers, and no put got a certificate (real, with a shifted clock).

**Cause.** A signer got blobs only through its node's confirmation, and peers answer that only for keys of the last hour's sets.

**Fix.** A signer that is not in a slot's set reads the blob as a gateway does. It uses the addresses that discovery has heard, which it can no longer prove. The guide says how long a leaver must run.

**Test.** The case `settlement_signer_changes`.

**Cost.** Such a signer has checked the whole blob, but does not keep it. Each node remembers up to four addresses of each validator, about 2 MB for 10,000 (derived).

**Rejected.** To have peers keep the signers of unexpired terms needs their network keys, which a term does not name.

**Found by.** A tester, on real processes.
