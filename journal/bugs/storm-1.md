# storm-1: a node that restarted abstained for as long as 60% kept silent

**Showed.** All 13 nodes that came back on their disks said `thin_view` in the later slots, and 32 of 40 members were on time (real processes). The simulator hid it, because it handed a restarted node its first view again.

**Cause.** Saved peers were only hints, to be proven again, and colluders need not answer a hello.

**Fix.** A node also saves the peers that it counts on, in `view.json`. A run that starts within ten minutes, on the same chain and at the same address, takes them for validated and greets them all. Only peers that were met before the randomness of any slot that is not over are saved, so a restart cannot backdate a meeting. Peers that have forgotten the node, or have its old address, answer with `Astray`. One that has moved meanwhile counts as down until discovery finds it, which is why an older view is not taken. The simulator restarts a node from the same list.

**Test.** `restarted_among_silent` (256 processes), and `a_view_is_taken_over_only_soon_after_on_its_own_chain_and_at_the_same_address`.

**Cost.** A new file, written when the view changes and every minute. A node that was down for longer, comes back at another address or has lost its disk, is like a new one.

**Found by.** The promise check.
