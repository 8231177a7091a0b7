# proofs-12: a reader never asked the node that it took its peers from

**Showed.** With five of six validators killed, `get --slot --node SURVIVOR` failed, and the survivor's own `/get` was 503 with the blob on its disk. Through the builder's list the same read worked (real).

**Cause.** A node's list of peers leaves the node itself out, and only the light client added it.

**Fix.** `get --slot` and a gateway add the contact of the node that they ask, if it knows its address. A validator's gateway adds its own node, at a local address.

**Test.** `tests/operator_cases/last_custodian.py`. It does not cover a gateway that is no validator.

**Cost.** One more HTTP call for each list.

**Found by.** A tester.
