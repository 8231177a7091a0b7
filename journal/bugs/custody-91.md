# custody-91: just after a restart with a shorter deadline, a node goes back to 206

**Shows.** A node restarts with `deadline_ms` 2000 while its peers have 9000, and earlier slots had no blob. It says 200, and then 206 for up to eight seconds. From 11000 to 4000 it was unready for up to about 40 s (in virtual time, four validators, every phase of the slot).
None of those runs was unready later in its ten minutes.

**Cause.** By reading: a restart asks once more for each slot without a blob. Peers deny nothing in their longer quiet time, which the node takes for a cut. [custody-87](custody-87.md) covers only slots that have yet to end.

**Fix.** With under 256 validators, a node denies slots that are over in its quiet time too. It already served their lines then, and declines have a budget of their own. Larger networks are unchanged.

**Test.** `a_node_stays_ready_just_after_a_restart_with_a_shorter_deadline` failed before. The script of custody-87 had no 206 in 480 looks (real, one run).

**Cost.** In such a network, declines to validators can take up to a tenth of the uplink in a live slot, as those to readers could before. Peers of bb811bb2 still keep quiet.

**Found by.** The author of the fix for custody-87, in virtual time.
