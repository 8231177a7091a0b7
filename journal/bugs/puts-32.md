# puts-32: a cell that stays unreadable is given up

**Showed.** After a wipe, a label could not be read for 15 minutes. Its put was unknown from then on (simulated).

**Cause.** A start waits five minutes for such a cell ([puts-27](puts-27.md)).

**Open.** To wait for ever would let one bad sector stop all puts. To take the put up later would publish it out of order.

**Test.** `a_cell_outlasts_a_long_outage` is expected to fail.

**Found by.** A developer, while fixing puts-27.
