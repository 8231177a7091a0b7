# admitted-5: small junk at a devnet's builder lost slots

**Showed.** With small datagrams sent to the builder, 0, 0 and 40% of the committee was on time (real machines, full size).

**Cause.** The builder's one thread read the junk while it seeded.

**Open.** `larkspurd`'s builder has had a thread of its own for that since, but a devnet's builder reads through the lab's shaper, and has not. It was not given one, and the run was not repeated, so it is not known whether the bug is still there.

**Tried.** A devnet's builder ran alone at the full size, as the first of two hosts with a weight of 0, with nobody answering (real, on two busy cores, one run each). It seeded
149 and 130 MB in two slots with no flood, and 83 and 38 MB under `flooded-builder --local-flood`. That settles nothing: the flooder took its time from the same cores, sent under
52% of its junk, and the builder was short of its 226 MB even without it. A whole devnet at a grid of 16, which is 313 processes, overloaded those cores with or without a flood.
The run with the builder alone needs a few idle cores, and is the next step.

**Test.** None shows it. `costly_datagrams` floods a real builder, and `flooded-builder` a simulated one, and both pass.

**Found by.** The project's own records.
