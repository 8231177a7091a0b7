# checks-1: a run that fooled honest members ended with status 0

**Showed.** Simulated. `closed-port` at grid 64 fooled a member, printed `false_available=0 checks=pass`, and ended with status 0.
At full scale it fooled about a hundred, and passed.

**Cause.** A scenario could excuse its victims, with `only_by_silence` or `only_victims`. Their verdicts were counted apart, where
neither the last line nor the status showed them, and no rebuild was tried.

**Fix.** Both keys are gone, with their count and their checks. `closed-port` and `moving-victims` expect `none_available`.

**Test.** `restored::a_run_in_which_an_honest_node_is_fooled_does_not_pass` in the lab's `attacks`, and
`retrievable_catches_a_fooled_victim_although_a_fault_touched_its_link` in `planted_bugs`. The first used to read the count that
is gone. It now switches the roll call off, so that it goes on showing something when no node is fooled any more.

**Cost.** A scenario that has either key is refused.

**Found by.** The review.
