# open-22: custodians behind full interfaces lacked their lines of a rejected slot

**Showed.** Of 161 honest custodians, 53 failed an audit at 12 s, the last had its lines after 42 s, and behind slower interfaces some never did (real, scaled down).

**Cause.** A rejected slot was tried again after 2, 14 and 98 s, and never if its header had not come. Each live slot threw a repair's unfinished lines away, and an attempt without a header waited for less time than the queues took.

**Fix.** Rejected slots are repaired too, behind the accepted ones ([the design of repair](../repair.md)). While peers are silent, the wait between attempts is at most half of the slot's age, or one slot.
An attempt keeps its cells through a live slot, and waits longer for silent peers. It asks for little while little comes, so that repairs do not keep the queues full.

**Open.** Where the interfaces are so full that most custodians get no columns in the slot, most still lack them at 12 s. All had them by 36 s (simulated).
The real run has shown no gain. With its 260 processes on four busy cores, 158, 103 and 30 custodians failed at 12, 36 and 60 s, and with bb811bb2 155, 85 and 13 (one run each). It needs eight free cores.

**Test.** The scenario `crowded-repair`, and `crowded-repair-early`, which is expected to fail. `a_rejected_slot_is_repaired_soon_after_an_overload` and `a_rejected_slot_is_repaired_although_its_header_never_came`.

**Cost.** Every node asks a few times for the manifest of each slot that had no blob.

**Found by.** The project's own records, and then a tester, on real processes.

**Merged** with [verdict-15](verdict-15.md), whose name its test now has in its mark.
