# runtime-15: `/health` was 200 while the log refused every verdict

**Showed.** A client had once announced slot 1,000,000. After a restart the node was ready by its own word, and had no verdict (real
processes).

**Cause.** The log refused each verdict as too old, and the readiness test never heard of that.

**Fix.** The guard knows the log's newest slot, and admits none up to it. The node answers 206 with the cause `log_ahead`, for which
`docs/troubleshooting.md` has the remedy.

**Test.** `superseded_log`, and `a_node_whose_log_is_ahead_of_the_chain_says_so`.

**Cost.** None.

**Found by.** The review.

## Fixed

The first fix only named the cause, and the node decided nothing until its log was removed. Since [the fence](../fence.md), a record bars only its own slot, and the log is trimmed in the order of writing. `log_ahead` is gone.

**Test.** `superseded_log` (real), `a_wrongly_high_number_in_the_log_bars_no_other` and `the_log_stays_small_and_a_wrongly_high_number_bars_no_other`.
