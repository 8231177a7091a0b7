# custody-32: an earlier chain's blob was called confirmed, and kept out the new slot's columns

**Showed.** After a chain had begun anew under its ID, nodes gave the old header as confirmed. Since the fix of custody-6 they also refused the honest
columns, and the slot failed (real).

**Cause.** A listing gave only the ID that was stored in the file, and nothing tied that to the slot that was announced.

**Fix.** The listing gives the header's commitment too. Once the slot is known the node works out the ID again. If that differs the blob counts as
lost, and the new slot's is fetched in its place. Before the slot is announced, the chain interface still answers by the file.

**Test.** `an_earlier_chains_blob_is_not_confirmed_and_keeps_out_no_columns`.

**Cost.** One download for each such file.

**Found by.** A tester.
