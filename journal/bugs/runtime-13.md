# runtime-13: after the set had shrunk, a restart exited

**Showed.** The set shrank from 9,000 to 2,000, below what the link could carry. The node went on, but exited with status 2 after a restart,
and left its hour unserved (real processes).

**Cause.** The set in force at the join was taken for the first that the node had ever had.

**Fix.** A member exits only if it has never served: its log has no verdict, and no earlier set of the join fits its link. Otherwise it logs
an error and goes on, as it did before the restart.

**Test.** `smaller_set_in_force`.

**Cost.** An operator who lowers the link's rate too far on a folder that has verdicts gets an error in the log, and no refusal.

**Found by.** The review.
