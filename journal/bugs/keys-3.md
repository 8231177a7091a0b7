# keys-3: a replaced network key could still shut its validator's node down

**Found by.** Two testers, on real processes.

**Showed.** A process with only the old key and a slow clock made the true node exit with status 2.

**Cause.** A twin's claim was checked under the key in `key_file`, which stays the old one until a later restart.

**Fix.** A [claim](../claims.md) is checked under the network key of its slot, and only one for the latest two slots can end a node.

**Test.** `twin_after_a_rotation` and `a_registrar_cannot_feign_a_rival`.

**Cost.** None. The key in `key_file` still signs the node's boot record, and is its gateway's key, until step 3 of the rotation.
