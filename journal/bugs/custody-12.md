# custody-12: a panic on another validator's folder

**Showed.** With a new key on an old `data_dir`, a stranger's four requests for pages made the node panic (simulated).

**Cause.** The other key's band was cached and merged with the node's own. The cache took anything wider than a band for a blob, which it never
evicted.

**Fix.** The cache no longer holds blobs (custody-17), and takes only the node's own lines from a load.

**Test.** `a_node_that_starts_on_another_validators_folder_does_not_crash`.

**Cost.** None.

**Found by.** The review of 2bef8d9.
