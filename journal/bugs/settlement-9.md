# settlement-9: when signers return, handovers overtake the roots

**Showed.** A signer was down across two changes of term. Both handovers were sent before the roots had certificates, and 5 to 7 of 21 puts could never settle (real).

**Cause.** A handover waited only until each root had been looked at once. The relay of one payload did not look at other roots at all.

**Fix.** In [the relay's rounds](../relay-rounds.md) a handover waits for each root that it would shut out, while that may still be had and the expiry is far. The relay of one payload runs the same rounds.

**Test.** `handovers_wait_for_the_roots_…`, `an_undone_handover_…` and `settling_one_payload_…`, in `crates/relay/tests/stories`.

**Cost.** The relay of one payload also pays for its gateway's roots that it would otherwise shut out.

**Found by.** A tester, on real processes.
