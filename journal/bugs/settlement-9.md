# settlement-9: when signers return, handovers overtake the roots

**Showed.** A signer was down across two changes of term. Both handovers were sent before the roots had certificates, and 5 to 7 of 21 puts could never settle (real).

**Cause.** A handover waited only until each root had been looked at once. The relay of one payload did not look at other roots at all.

**Fix.** In [the relay's rounds](../relay-rounds.md) a handover waits for each root that it would shut out, while that may still be had and the expiry is far. The relay of one payload runs the same rounds.

A handover also waits until another account's older roots are final, since a reorganisation could mine the two in the other order. It waits half a second for each slot of its term, from 24 s to 25 minutes. That covers finality with terms of 2,300 slots or more.

**Open** for shorter terms, and while Ethereum has no finality. To wait for finality there would leave the contract ever further behind, until it expired. To send each such root again from the handover's account would fix their order, but would double a second relay's transactions. It was not built: their gas cannot be estimated while the contract has them, and one still reverts if it is mined again before another account's earlier handover. Only a contract that takes the roots of every unexpired term would end it.

**Test.** `a_deep_reorganisation_shuts_out_no_root_of_a_long_term`, its marked twin `…_of_a_short_term`, `handovers_wait_for_the_roots_…`, `an_undone_handover_…` and `settling_one_payload_…`, in `crates/relay/tests/stories`.

**Cost.** The relay of one payload also pays for its gateway's roots that it would otherwise shut out. A relay that starts reads each older root twice.

**Found by.** A tester, on real processes.
