# settlement-16: a missing handover stalls Nitro's poster, with no fallback

**Showed.** One signer of four left. The next term certified the batch, but the contract could not reach that term. The store ended after 25 minutes with "not now" (real).

**Cause.** A certificate of any term counted as a sign that settlement works, and a root that never came was no reason to fall back.

**Fix.** The poster falls back if a handover on the way lacks a certificate after ten slots, if the root is not relayed within 5 minutes, or if it is not final within 25 more.

**Test.** The case `settlement_halt`, and `each_overdue_step_sends_the_poster_to_ethereum` in `crates/nitro`.

**Cost.** While relays are down or Ethereum does not finalize, the poster pays for Ethereum's own space.

**Found by.** A tester, on real processes.
