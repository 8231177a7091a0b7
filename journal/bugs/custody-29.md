# custody-29: a full blob of which only half of the columns pass can take over 90 s to hand on

**Showed.** Honest custodians had enough columns after almost four minutes, where an independent check asked for 90 s (simulated).

**Cause.** Every band must then reach an honest custodian, and 60% who accept and keep nothing cannot be told from those. That takes about twelve
rounds of 50 MB, and 90 s of a usual uplink carry under six (derived).

**Open.** It is narrowed, and not closed. If under three quarters of the columns pass, one round sends the whole blob to each of ten members, so that one honest taker is enough. The bands follow.
A member that is sent columns outside its band gathers them as a confirmation, and is then a holder like any other. That takes no new message, and no new trust: every pair proves itself, and a builder
could always have members fetch its blob. Readers ask members first.

**The 90 s are likely, and no bound.** In 30 runs with other draws an honest node had the blob after 26 to 141 s, with a median of 43 s, and within 90 s in 26 of them. Draws 0 to 29 of the marked test, on later code, missed once, with 125 s. Bands took 228 s.
With five eighths of the columns passing, bands took 70 to 106 s, and with three quarters 64 to 80 s, three runs each (all simulated, one holder among 10,000 scripted peers).
No order of offers can do much better, since the holder learns nothing from an acceptance.

*Not kept.* To have a taker ask the holder for what is lost did not bring it a blob at a loss of a third (simulated, scaled down), so a copy relies on its spare pairs, as a band does.
*Not built.* To spread each column's pairs over many takers would make the time all but certain, but takes a new kind of file and a new way to read.

**It is no limit.** A design exists by the bytes. Send each proven pair of the 256 passing columns to two takers that are drawn in secret. With 35% honest and up, 58% of each column's pairs then reach an honest node, where half are needed, and a third copy makes that 73%.
Three copies are about 250 MB, or 80 s of a usual uplink, before the manifests (all derived). That is tight, and takes the new kind of file and the new way to read. So the bug stays open. Nothing is lost unless the holder dies in that time, which is [custody-1](custody-1.md).

**Test.** `a_blob_of_which_half_of_the_columns_pass_is_handed_on_within_ninety_seconds_in_every_draw` is marked, and plays up to 100 draws until one misses.
`a_holder_hands_on_a_blob_of_which_half_of_the_columns_pass_within_ninety_seconds` passes, but by its one draw (59 s). A change that only alters what a node draws has about one chance in twelve of failing it.
`crates/protocol/tests/custody/copies.rs` has real takers, and shows that the bands follow.

**Cost.** The blob is at first on a few whole disks, and not with its custodians, whose bands wait for up to ten copies, or 165 s (derived). A copy takes half of its taker's downlink for 16 s, also in a live slot.
One is wasted if about 7% of it are lost (derived), or if its taker has another download. Colluders can have a member that lacks its columns try to confirm that slot. A node that holds a blob accepts no offer of it.

**Found by.** An independent check.
