# custody-64: with full blobs in a small network, an empty disk filled slowly

**Showed.** Twelve full blobs took 61 to 72 s on an idle link of 1,000 Mbit/s, so an hour would take half an hour (real, and derived).

**Cause.** A repair fetched all 512 columns, where 256 give the rest. Each live slot ended it, and had the file written anew. Four repairs at once also asked for more bands than a peer keeps in memory.

**Fix.** A repair stops at half of the columns and works out the rest, and pauses for a live slot. In so small a network three run at once. The twelve blobs now take 29 to 38 s, so an hour takes 12 to 16 minutes (real, two runs on four busy cores, and derived).

**Test.** `a_band_that_is_the_whole_blob_takes_only_half_of_its_columns`. The run that first showed it passes on eight shared cores, with 30 s (real, one run).

**Cost.** The workers decode each such blob once.

**Found by.** A tester, on real processes.
