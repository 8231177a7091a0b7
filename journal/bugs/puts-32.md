# puts-32: a cell that stays unreadable is given up

**Showed.** After a wipe, a label could not be read for 15 minutes. Its put was unknown from then on (simulated).

**Cause.** A start waits five minutes for such a cell ([puts-27](puts-27.md)).

**Fix.** A start gives a cell up only if the stamp shows that `data_dir` is the one that the last run left on this archive, and so has every queued put. Otherwise it waits. `/health` is 206 meanwhile, and the log names the object, which the operator can remove. To take the put up later would publish it out of order.

**Test.** `a_cell_outlasts_a_long_outage` and `a_bad_sector_in_the_mirror_is_reported_until_it_is_given_up`.

**Cost.** After a wipe or a restore, one bad sector under `queues/KEY/` stops all puts until its object is removed.

**Found by.** A developer, while fixing puts-27.
