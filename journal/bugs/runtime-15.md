# runtime-15: `/health` was 200 while the log refused every verdict

**Showed.** A client had once announced slot 1,000,000. After a restart the node was ready by its own word, and had no verdict (real
processes).

**Cause.** The log refused each verdict as too old, and the readiness test never heard of that.

**Fix.** The guard knows the log's newest slot, and admits none up to it. The node answers 206 with the cause `log_ahead`, for which
`docs/troubleshooting.md` has the remedy.

**Test.** `superseded_log`, and `a_node_whose_log_is_ahead_of_the_chain_says_so`.

**Cost.** None.

**Found by.** The review.

**Open.** The node still decides nothing until its log is removed. Since [claims](../claims.md), that takes a wrong number which a peer was told too, because a node that is alone with one hears no answer, and records nothing.
`a_node_that_once_decided_a_wrongly_high_number_decides_the_true_slots_again` is marked.
