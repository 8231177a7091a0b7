# gateway-53: a gateway's uploads shared its uplink, and all missed every slot

**Showed.** Two builders took turns, and a gateway had 25 Mbit/s. Six puts of 30% of a blob came at once, and all got 503. One after another, all were confirmed (real, scaled down).

**Cause.** Up to 64 uploads ran at once, and so ended together, after the slot's start. They then began from nothing at the next builder.

**Fix.** Uploads go to a builder half a blob at a time, and a larger one alone. Those of up to a sixteenth of a blob also have a lane of their own, which carries an eighth of a blob. Clients take turns in both.
If two or more uploads to a builder take 7 s or longer, and have more bytes than those that were quicker, long uploads go one at a time for a minute.

The first form of this fix always sent long uploads one at a time, which left the gateway with one connection's rate. A tester put twelve payloads of 7% of a blob at once, 150 ms from the builders and with 1% loss.
The slowest took 33 to 60 s, against 10 to 22 s before. It now takes 10 to 12 s (real, scaled down).

**Test.** `long_uploads_go_one_at_a_time_and_hold_up_no_short_one`; `uploads_that_cannot_fill_the_link_go_side_by_side` and `uploads_that_fill_the_link_do_not_all_miss_slot_after_slot` (both simulated).
In the first tester's case all six puts are confirmed, the last after 34 to 44 s in four runs, as with the first form (33 to 44 s in three; real, scaled down).

**Cost.** A long upload that stalls, or that the uplink cannot carry in 8 s, holds up other long ones to that builder. Payloads of over a quarter of a blob still get one connection's rate, and so do all long ones for a minute after
a builder has stalled two. Where the uplink is full, uploads that run together may waste the end of the 8 s: at 25 Mbit/s two of 24% of a blob make a slot, where three would fit. Below about 20 Mbit/s a burst can miss one slot whole,
and one more after each minute that it lasts (derived). The guide now names the uplink that a gateway needs.

**Found by.** A tester.
