# custody-91: just after a restart with a shorter deadline, a node goes back to 206

**Shows.** A node restarts with `deadline_ms` 2000 while its peers have 9000, and earlier slots had no blob. It says 200, and then 206 for up to eight seconds. From 11000 to 4000 it was unready for up to about 40 s (in virtual time, four validators, every phase of the slot).
None of those runs was unready later in its ten minutes.

**Cause.** By reading: a restart asks once more for each slot without a blob. Peers deny nothing in their longer quiet time, which the node takes for a cut. [custody-87](custody-87.md) covers only slots that have yet to end.

**Not tried.** Peers could deny earlier slots in their quiet time, which takes uplink from the live slot and needs the full-scale simulations.

**Test.** `a_node_stays_ready_just_after_a_restart_with_a_shorter_deadline`, marked.

**Found by.** The author of the fix for custody-87, in virtual time.
