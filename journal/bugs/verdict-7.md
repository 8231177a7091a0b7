# verdict-7: a listener whose clocks had stood still outlived its leases

**Showed.** After all its clocks had stopped for 1.5 s, as in a snapshot of a virtual machine, each of three other nodes passed a withheld blob, and under two headers each of three members (stories).

**Cause.** The listener timed a lease by its clock and the witness by its own, with no margin.

**Fix.** A lease lasts until the witness's duty ends, 3.8 s after the deadline. From 800 ms before that, the witness answers pings with `Astray`. At first it did so only from the end, and a history passed in which the listener's uplink was cut at that moment. The duty was then 800 ms shorter, so a listener whose clock was 2.2 to 3 s behind lost its window, and the suite found that only 497 of 1,000 drawn honest worlds passed. Now 513 do, as before the fix. [The steady clock](../steady-clock.md) does not replace this, since it stops with the others.

**Test.** The two stories `..._whose_clocks_stop_for_under_two_seconds_is_not_fooled`. The histories draw stops of up to 6 s, and find the planted bug `LeasesEndBeforeTheDuty`.

**Cost.** Colluders can draw words for 15 s of a slot in place of 3.6 s, at the same rate. Deniers speak for longer.

**Found by.** The review.
