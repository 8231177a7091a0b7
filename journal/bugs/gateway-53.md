# gateway-53: a gateway's uploads shared its uplink, and all missed every slot

**Showed.** Two builders took turns, and a gateway had 25 Mbit/s. Six puts of 30% of a blob came at once, and all got 503. One after another, all were confirmed (real, scaled down).

**Cause.** Up to 64 uploads ran at once, and so ended together, after the slot's start. They then began from nothing at the next builder.

**Fix.** Uploads of over a sixteenth of a blob go to a builder one at a time. Shorter ones go beside them, an eighth of a blob at a time. Clients take turns in both.

**Test.** `long_uploads_go_one_at_a_time_and_hold_up_no_short_one`. In the tester's run all six are now confirmed within 34 s (real, scaled down).

**Cost.** A long upload that stalls, or that the uplink cannot carry in 8 s, holds up the other long ones to that builder. One client has at most 2 MiB of short uploads on their way, which is 160 Mbit/s at a round trip of 100 ms (derived).
The guide now names the uplink that a gateway needs.

**Found by.** A tester.
