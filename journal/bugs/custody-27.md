# custody-27: a `custody_s` above an hour kept blobs that could not be read

**Showed.** With `custody_s = 7200` the files were there after 62 minutes, and `get` was told that the slot was unknown (real).

**Cause.** Only the archive went by the setting. The chain interface and the validator sets keep an hour.

**Fix.** A value above 3600 is refused at the start.

**Test.** `every_mistake_is_refused_with_its_key`.

**Cost.** A node with such a value does not start until it is lowered.

**Found by.** A tester.
