# runtime-38: a node that started while its link was down stayed unready for up to four slots

**Showed.** Nodes were restarted within a cut of 51 s. They were ready 47 s after its end, and nodes that were only cut off within a second (real). Meanwhile they said that their view was thin.

**Cause.** A node greets the peers that it remembers until each says that it reaches it, and the gap between two tries doubles. That is meant for a peer that is down.

**Fix.** The gap does not grow while no peer at all has answered. So they are greeted at the first announcement after the cut, and count from the second. [runtime-41](runtime-41.md) extends that to a node that a few peers have answered.

**Test.** `a_node_that_starts_while_it_is_cut_off_greets_its_peers_in_the_first_slot_after_that`.

**Cost.** A node that nobody reaches sends each peer one hello in every slot.

**Found by.** The promise check.
