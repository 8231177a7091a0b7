# checks-11: `ready_without_its_row` failed whenever its node's row was padding

**Showed.** The case failed in CI, at the check that its node still lacked the row with all its peers dead (real).

**Cause.** The node was right, and the test was wrong. Its blobs are empty, so 7 of the 16 rows are known to be zeros, and a node fills such a row in by itself. Each run drew the row anew.

**Fix.** The case pauses sixteen nodes, lets one run in each slot, and goes on with the first that cannot work its row out alone. Its checks are the same.
An independent check found it as strict, and saw it fail on 2bef8d9 for storm-3's reason. It also found that a first form, which gave each node two seconds, could try one while no repair starts.

**Test.** That case.

**Cost.** A slot for each node that is passed over.

**Found by.** CI.
