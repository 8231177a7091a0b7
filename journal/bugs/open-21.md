# open-21: on shared interfaces, a third of attackers fail the committee

**Showed.** No member was on time in `bft` at full size on 352 hosts ([real](../the-last-run-on-many-machines.md)). With 260 nodes on ten interfaces of 3,000 packets a second, 8 of 8 members miss, and none does on interfaces of their own (simulated, scaled down).

**Cause.** The shared interfaces queue and then drop packets, as in [verdict-15](verdict-15.md), which has the attempts that failed.

**Open.** No further fix was tried. The test's interfaces are far slower than the real ones, so it shows the failure and not where that begins.

**Test.** `scenarios/faults/crowded-third.toml` is expected to fail.

**Found by.** A run on many machines.

**Merged** with [verdict-15](verdict-15.md), whose name its test now has in its mark.
