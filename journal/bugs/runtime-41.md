# runtime-41: one neighbour that answers keeps a node that started in a cut unready after it

**Showed.** Two of 48 nodes were restarted in a cut of about 54 s, through which they reached each other. They could decide again 42 s and 54 s after its end, in two runs, and after 18 s if they
were cut off from each other too (real). Meanwhile they said that their view was thin.

**Cause.** Since [runtime-38](runtime-38.md) the gap between two greetings does not grow while no peer has answered. One answer ends that.

**Open.** No fix has been built. To hold the gap while most peers are silent would let colluders make every node greet them in every slot. Left to try is to hold it while under a quarter have answered,
or to close a peer's gap when it is heard from.

**Test.** `so_does_one_that_a_neighbour_has_answered_in_the_cut`, which is marked as expected to fail.

**Cost.** None.

**Found by.** A tester.
