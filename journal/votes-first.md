# Votes first, and one ring for all askers

**Problem.** Against `ruthless` the committee's p99 was 3,058 to 3,158 ms, where the target is 2,900, and [a few nodes lacked a sample](bugs/verdict-42.md).

**Decision.** Askers share one ring of each band. Repair and other nodes' samples wait until the members have had their pieces.
