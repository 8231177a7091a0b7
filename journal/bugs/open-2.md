# open-2: a stored Nitro batch is read as empty

**Showed.** A certificate quotes the block before its root's relay. With `depth` at `safe` or `latest` that block could be replaced after the store, and the batch was then invalid for good.

**Fix.** A store always waits for finality, and [those two values only give a warning](settlement-36.md). No other anchor would help. After a reorganisation a batch can be mined before its root, and is then either invalid for good or turns valid later.

**Cost.** A store takes 13 to 19 minutes for everybody. On `anvil`, `--slots-in-an-epoch 1` shortens that.

**It stayed open** if the prover named another contract than the gateway. [One call now decides](../nitro-validator.md): a gateway is given the rollup's bridge, and asks the contract that the prover behind it names. It stores only what that contract takes, and nothing while the prover names one that is no validator contract. The setting `depth` is gone.

A wrong `bridge` gives no wrong reading, since that bridge lacks the chain's batches, and every read stalls. If it is the bridge of another chain on Larkspur, a store still succeeds, and the poster's own prover calls that batch invalid. None of Nitro's calls names the chain, so no gateway can see that before the batch is posted.

**Test.** `nothing_is_stored_for_a_prover_with_another_contract` and `each_overdue_step_sends_the_poster_to_ethereum` in `crates/nitro`, and `tests/nitro`.

**Found by.** The project's own review.
