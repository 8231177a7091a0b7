# runtime-41: one neighbour that answers keeps a node that started in a cut unready after it

**Showed.** Two of 48 nodes were restarted in a cut of about 54 s, through which they reached each other. They could decide again 42 s and 54 s after its end, in two runs, and after 18 s if they
were cut off from each other too (real). Meanwhile they said that their view was thin.

**Cause.** Since [runtime-38](runtime-38.md) the gap between two greetings does not grow while no peer has answered. One answer ends that.

**Fix.** The gap is also held while the silent peers are most of the validators, and more than can be colluding or down. That is over 65% by default, so colluders cannot bring it about, and a stranger's silence does not count.
To hold it while under a quarter of the view have answered would let them, in a view that has few honest peers. To close a peer's gap when it is heard from would too.

It does not help a node with fewer silent peers than that, since colluders could play those. With a full view such a node is ready anyway.

**Test.** `a_node_that_a_neighbour_answered_in_a_cut_greets_its_peers_in_the_first_slot_after_it`, and `colluders_and_crashed_peers_together_do_not_make_a_node_greet_more_often`.
In the tester's case the two nodes are ready 21 s after the cut, in two runs, against 43 to 51 s before (real).

**Cost.** A node that so many do not reach sends each of them one hello in every slot.

**Found by.** A tester.
