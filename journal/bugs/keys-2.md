# keys-2: after a key rotation, two nodes of one validator both ran

**Found by.** Two testers, on real processes.

**Showed.** One node had the new key in `network_key_files`, and the other as its `key_file`. Both ran on, and gave opposite verdicts in four slots of seven.

**Cause.** Boot nodes paired processes by the discovery ID of `key_file`. For the same reason, two validators with one network key took each other for twins.

**Fix.** Runs [claim](../claims.md) slots by the validator's number, under the network key that the slot's set names.

**Test.** `twin_after_a_rotation`.

**Cost.** That of [claims](../claims.md).
