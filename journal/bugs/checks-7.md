# checks-7: no victim was in danger in the scaled-down faults of the link

**Showed.** Simulated. With the roll call switched off, nobody was fooled in `closed-port` or `stalled-link` at grid 32. So the
suite would have passed with no defence.

**Cause.** Scaling shrinks the victims by s, and the cells that a builder can spare by s². The victims shared those, and none got
its 75 samples.

**Fix.** These runs have one victim.

**Test.** `restored::the_faults_of_the_link_reach_victims_that_have_their_samples`, in the lab's `attacks`, demands that each of
the five scenarios fools a node that has no roll call.

**Cost.** None.

**Found by.** The review.
