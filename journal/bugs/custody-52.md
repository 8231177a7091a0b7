# custody-52: a node said "unconfirmed" of a blob that was whole on its own disk

**Showed.** In a network of four, a node's own columns are the blob. With its peers down it was asked to confirm an earlier slot. It said "unconfirmed" and raised the alarm, while it served the whole blob to a reader (real).

**Cause.** A download took the node's own columns only if they happened to be in memory.

**Fix.** Where one band is a whole blob, a download has that band read from the disk, once, and outside the live slot. Whenever a read shows half of the columns, the download begins again from those. It asks its peers meanwhile, as before.

**Test.** `own_columns_confirm`, and `a_node_whose_own_columns_are_the_blob_confirms_it_from_its_disk`.

**Cost.** One read of a band for each such confirmation. In a network of four bands or more, a node still takes its own columns only from memory, and otherwise needs half of all columns from its peers.

**Found by.** A tester.
