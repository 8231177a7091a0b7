# admitted-5: small junk at a devnet's builder lost slots

**Showed.** With small datagrams sent to the builder, 0, 0 and 40% of the committee was on time (real machines, full size).

**Cause.** The builder's one thread read the junk while it seeded.

**Fix.** A builder answers nobody while it seeds, and another thread reads the junk. `larkspurd` had that first. A devnet's builder now has it too, behind the same
modelled downlink, and touches its memory before its first slot.

Alone at the full size, under `flooded-builder --local-flood`, it seeded 228 MB in each of three first slots, of 229.5 with no flood (real). In the lost slots it had seeded 153 and 155.
[The runs](../a-devnet-that-keeps-time.md#the-builder). Whether a committee is then on time takes many machines to see. Before the slot the event loop still reads the flood, and its socket drops a third or more.

**Test.** `a_seeding_builders_loop_gets_a_done_and_none_of_the_junk_before_it`.

**Found by.** The project's own records.
