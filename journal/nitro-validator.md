# One call decides whether a Nitro batch is invalid

**Problem.** A gateway put "invalid" together from a list in its settings, notes in its data folder, and up to twenty answers of Ethereum, each of which could come from another node of a pool.
Testers found one wrong answer after another in those 483 lines, and five stayed open: [open-2](bugs/open-2.md) and settlement-[46](bugs/settlement-46.md), [48](bugs/settlement-48.md), [51](bugs/settlement-51.md) and [52](bugs/settlement-52.md).

**Design.** The prover names a permanent contract that lists the settlement contracts. A gateway asks it `judgeBatch`, which checks in the same execution all that its answer rests on, and reverts otherwise.
In Rust, only that answer makes the type `Invalid`, whose constructor is private. Every failure is a `CannotTell`.

## Choices

Only the chosen ones were built. The others lost by reading.

| Choice | What lost, and why |
|---|---|
| The gateway finds the validator with five getters, and the validator checks that the prover names it | A judge that is sent as the code of a creation needs no lookup, but EIP-3860 limits that to 49 kB, and a poster can post 118 kB to stall every reader. Not every provider takes a state override. |
| The batch's block, and then the latest | The plan was to fall back to `finalized`. But a node may lack that state too ([settlement-19](bugs/settlement-19.md)), and a fork that has finalised is what [settlement-51](bugs/settlement-51.md) had. |
| The call also checks its ancestry, by EIP-2935 | The plan had only the bridge's accumulator. But a message's head depends only on its block's number and time, so a fork can have the very same message without the root. `blockhash` reaches 256 blocks, and this 8,191. |
| The validator creates each settlement contract | Given an address, the owner could add a contract whose receipts make posted certificates valid. The price is that a new version of `Settlement` needs a new validator, which would adopt this one. |
| It adopts the prover's contract, and adds none until the prover names it | The plan was a first batch number for each contract. But a dispute passes no batch number, so the prover would have had to change when no batch is unconfirmed, and any batch between the deployment and that change would have had two verdicts. Now the change alters none. |
| A bare settlement contract is never asked | At a later block it cannot say whether it was the prover's at the batch's, which is settlement-46. |
| `add` prints a call | A rollup's owner is usually a contract. |
| `store` refuses every length that is a multiple of 32 | It used to decompress such a batch, and to ask the contract about other bytes. Only tests store other bytes. |

Each getter was checked in `nitro-contracts` efa8ce39: `rollup`, `sequencerInboxAccs`, `delayedInboxAccs` and `sequencerMessageCount` in `AbsBridge`, `challengeManager` in `RollupCore`, `owner` in `RollupUserLogic`,
`oneStepProofEntry` in `EdgeChallengeManager`, `proverHostIo` in `OneStepProofEntry`, and `customDAValidator` in `OneStepProverHostIo`. The tests run on stand-ins with those getters, and not on Nitro's own contracts.

## What is still assumed

- No node behind the URL lies, or answers a call at a block's hash from another block.
- No node follows a fork for 8,191 blocks that has a batch's very message and other receipts. A node that has finalised a fork can also give a store an anchor that the chain lacks.
- The owner never gives the prover another contract.
- A chain that replaced a contract before it had a validator names it in `--earlier`. Ethereum's present state does not show it.

## Figures

All are real, on `anvil`, with the case `nitro_pool`.

| What | Result |
|---|---|
| 12 random histories, behind a sound, a lagging, a forked, a pruned and a failing node | Of 2,720 reads, 154 gave the batch, 1,234 said "invalid", 1,332 said "not now", and none was wrong. |
| The same 12, now that [a verdict waits for finality](bugs/settlement-53.md) | 112 gave the batch, 406 said "invalid", 2,202 said "not now", and none was wrong. |
| 80 histories, before that | Of 17,584 reads, 871 gave the batch, 7,835 said "invalid", and none was wrong. |
| The same case without the check of the bridge, of the ancestry, or of the earlier contracts | Each of the three calls a valid batch invalid. |
| Gas to deploy the validator, and to add a contract | 3,374,000 and 1,886,000 |
| Requests for one read | 3 for a stored batch and 4 for an invalid one, up to 2 more at a node without old state, and 5 more after a failure (derived) |
| Lines in `crates/nitro/src`, with their tests | 1,720, from 2,700 |

To mine 8,200 blocks took `anvil` a minute, so the case overrides the number of a call's block instead. It passed once with the real blocks.
