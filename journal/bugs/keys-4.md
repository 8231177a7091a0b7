# keys-4: a second rotation by the manual made the node mute

**Found by.** A tester, on real processes.

**Showed.** After one rotation without a restart, the operator followed step 1 again, and listed only the next key. The node then heard nobody.

**Cause.** A reload replaced all network keys, also the one in force.

**Fix.** A reload only adds keys. The validator sets say which is used, so one that no set names does no harm.

**Test.** The end of `network_key_replaced`.

**Cost.** A replaced key stays in the process's memory until it restarts.
