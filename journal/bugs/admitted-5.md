# admitted-5: small junk at a devnet's builder lost slots

**Showed.** With small datagrams sent to the builder, 0, 0 and 40% of the committee was on time (real machines, full size).

**Cause.** The builder's one thread read the junk while it seeded.

**Fix.** A builder has since been changed to answer nobody while it seeds. `larkspurd`'s also has a thread that reads the junk, but a devnet's reads through the lab's shaper, and has not.

A devnet's builder ran alone at the full size, as the first of two hosts with a weight of 0, under `flooded-builder --local-flood` (real, on ten idle cores, one run). It got 99% of the flood, and seeded 201 MB in its first slot
and 224 MB in its second. It seeds 226 MB with no flood, and in the lost slots it had seeded 153 and 155. So most of the loss is gone, and a first slot is still 11% short.
Whether a committee is then on time takes many machines to see. Two earlier tries on busy cores showed nothing.

**Test.** None shows it. `costly_datagrams` floods a real builder, and `flooded-builder` a simulated one, and both pass.

**Found by.** The project's own records.
