# settlement-9: when signers return, handovers overtake the roots

**Showed.** A signer was down across two changes of term. Both handovers were sent before the roots had certificates, and 5 to 7 of 21 puts could never settle (real).

**Cause.** A handover waited only until each root had been looked at once. The relay of one payload did not look at other roots at all.

**Fix.** In [the relay's rounds](../relay-rounds.md) a handover waits for each root that it would shut out, while that may still be had and the expiry is far. The relay of one payload runs the same rounds.

A handover also waits until another account's older roots are final, since a reorganisation could mine the two in the other order. It waits half a second for each slot of its term, from 24 s to 25 minutes. That covers finality with terms of 2,300 slots or more.

With shorter terms, or while Ethereum has no finality, the handover itself checks. Its transaction creates `Handover.sol`, whose constructor reverts unless the contract has each older root that is not yet final, and then submits. That is atomic in any order of mining, and needs no change to a deployed contract. After such a revert the relay sends the roots, and then the handover again.

| Tried, in the relay's stories (simulated) | Result |
|---|---|
| Wait for finality with any term | It saves the root, and four stories miss their deadlines. |
| Send each such root again from the handover's account, with a guessed limit on gas | All stories pass, but eight runs of ten faulty terms have 2,200 reverts in place of 506. A copy that is mined before another account's earlier handover still guards nothing. |
| Check in the handover's transaction | All stories pass. |

**Limits.** A handover at its deadline checks nothing, since the contract would die. One names the last 2,048 roots at most, and has then waited for 17 minutes or more. A relay knows only its own gateway's puts, which the marked `a_deep_reorganisation_shuts_out_no_root_of_another_gateway` shows.

**Test.** `a_deep_reorganisation_shuts_out_no_root_of_a_long_term`, its twin `…_of_a_short_term`, `handovers_wait_for_the_roots_…`, `an_undone_handover_…` and `settling_one_payload_…`, in `crates/relay/tests/stories`. The case `settlement_after_a_reorganisation` runs the check on a real EVM.

**Cost.** On `anvil`, `eth_estimateGas` gives 248,300 for a plain handover, and 303,123, 375,524 and 10,950,219 for one that names 1, 15 and 2,048 roots (real). The relay of one payload also pays for its gateway's roots that it would otherwise shut out. A relay that starts reads each older root twice.

**Found by.** A tester, on real processes.
