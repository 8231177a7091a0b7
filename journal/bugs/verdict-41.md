# verdict-41: on a narrow link, a burst of junk put a stream off for four times its length

**Showed.** At 50 Mbit/s down, among colluders who spread well and say no "yes", junk from 0.65 to 1.1 s moved the last member's verdict from 1,756 ms to 2,853 (simulated, scaled down to grid 64, seed 9702).

**Cause.** A member told a flood from a crowded host by arrivals of over 80 Mbit/s, which such a link cannot bring.

**Fix.** Arrivals of a third of its link are a flood too. The last member then took 2,099 ms. Half of the link was tried first, and failed the test: the pongs show the queue for a little longer than the arrivals show the flood.

**Test.** `a_burst_that_just_fills_a_narrow_link_is_forgotten_too`.

**Cost.** None from 240 Mbit/s up. A member on a crowded host that is said to have 50 Mbit/s forgets a queue that comes with over 17.

**Found by.** [An independent check](../attacks-by-running.md#a-second-check), from a lead.
