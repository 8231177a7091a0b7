# custody-69: 8 reads in 200 timed out where each remaining column had one keeper

**Showed.** Half of a blob's columns were left, each on one node. Some reads got seven of the eight, and then asked everybody but the keeper of the last for 20 s (in virtual time).

**Cause.** A fetch gives a trial only to a source that owes nothing, and first to the one with the fewest lapses. The trace of a failed read showed the keeper among the sources of every column, as a node becomes that answers the search for a holder.
The goals for columns that nobody had came first, and kept it owing. Its own column's goal asked it twice, and each useless mate about 19 times.

**Fix.** A goal whose trials have failed 64 times also tries the source that has failed it least, whatever that owes to others.

*Tried first:* to order only the idle sources by the goal's own lapses. Reads still timed out, since the keeper was never idle.

**Test.** `columns_that_nobody_has_do_not_crowd_out_the_rest_of_their_band` now makes 200 reads.

**Cost.** One more trial at a time for such a goal.

**Found by.** The project's own records.
