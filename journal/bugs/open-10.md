# open-10: no metric shows that settlement has halted

**Showed.** When signers or relays stopped, only a line of the log said so. The contract then expired for good.

**Cause.** Nothing was measured.

**Fix.** A gateway counts overdue roots and handovers. A relay tells it the contract's newest term, and it shows that term's expiry beside the chain's. `LarkspurSignersHalted` pages within minutes. `LarkspurContractBehind` does so at the next change of term, a whole term before the expiry.

**Test.** The case `settlement_halt`, and `tests/alerts`.

**Cost.** None. A sixth of the stake can still halt settlement. That follows from the quorum, which 60% must not reach.

**Found by.** The project's own review.
