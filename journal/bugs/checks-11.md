# checks-11: `ready_without_its_row` failed whenever its node's row was padding

**Showed.** The case failed in CI, at the check that its node still lacked the row with all its peers dead (real).

**Cause.** The node was right, and the test was wrong. Its blobs are empty, so 7 of the 16 rows are known to be zeros, and a node fills such a row in by itself. Each run drew the row anew.

**Fix.** The case pauses sixteen nodes, lets one run at a time, and goes on with the first that cannot work its row out alone. Its checks are the same.

**Test.** That case.

**Cost.** Two seconds for each node that is passed over.

**Found by.** CI.
