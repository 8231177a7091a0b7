# admitted-5: small junk at a devnet's builder lost slots

**Showed.** With small datagrams sent to the builder, 0, 0 and 40% of the committee was on time (real machines, full size).

**Cause.** The builder's one thread read the junk while it seeded.

**Open.** `larkspurd`'s builder has had a thread of its own for that since, but a devnet's builder reads through the lab's shaper, and has not. It was not given one, and the run was not repeated, so it is not known whether the bug is still there.

**Test.** None shows it. `costly_datagrams` floods a real builder, and `flooded-builder` a simulated one, and both pass.

**Found by.** The project's own records.
