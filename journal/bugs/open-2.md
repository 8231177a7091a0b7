# open-2: a stored Nitro batch is read as empty

**Showed.** A certificate quotes the block before its root's relay. With `depth` at `safe` or `latest` that block could be replaced after the store, and the batch was then invalid for good.

**Fix.** A store always waits for finality, and [those two values only give a warning](settlement-36.md). No other anchor would help. After a reorganisation a batch can be mined before its root, and is then either invalid for good or turns valid later.

**Cost.** A store takes 13 to 19 minutes for everybody. On `anvil`, `--slots-in-an-epoch 1` shortens that.

**Open** if the prover names another contract than the gateway. None of Nitro's calls names the prover or the rollup, so a gateway cannot see that. A setting for the rollup's address could be as wrong as `contract`.

**Test.** `tests/nitro`, and `each_overdue_step_sends_the_poster_to_ethereum`. The marked one is `nothing_is_stored_for_a_prover_with_another_contract`.

**Found by.** The project's own review.
