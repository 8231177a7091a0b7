# settlement-9: when signers return, handovers overtake the roots

**Showed.** A signer was down across two changes of term. Both handovers were sent before the roots had certificates, and 5 to 7 of 21 puts could never settle (real).

**Cause.** A handover waited only until each root had been looked at once. The relay of one payload did not look at other roots at all.

**Fix.** [The contract keeps every unexpired term](../every-unexpired-term.md), so no order of mining shuts a root out.

**Tried first.** A handover waited for each root that it would shut out, and then for its finality. With short terms it was sent as the creation of a contract that reverted unless those roots were in.
That still lost a root if the handover went at its deadline, if over 2,048 roots followed, or if the handover's relay served another gateway.

| Tried, in the relay's stories (simulated) | Result |
|---|---|
| Wait for finality with any term | It saves the root, and four stories miss their deadlines. |
| Send each such root again from the handover's account, with a guessed limit on gas | All stories pass, but eight runs of ten faulty terms have 2,200 reverts in place of 506. A copy that is mined before another account's earlier handover still guards nothing. |
| Check in the handover's transaction | All stories pass. |

**Test.** `a_deep_reorganisation_shuts_out_no_root_of_another_gateway` and its two twins, in `crates/relay/tests/stories`. On a real EVM, the cases `settlement_after_a_reorganisation` and `settlement_behind_ten_handovers`.

**Cost.** 17,400 gas for each handover (real), and old signers count until their expiry.

**Found by.** A tester, on real processes.
