# custody-20: a node that heard of slots late deleted nothing

**Showed.** Told of each slot after its deadline, a node that should keep a minute kept all of a hundred slots (simulated).

**Cause.** Only a slot whose deadline was ahead expired old custody.

**Fix.** Any other has that done at the scrubber's next turn. The store still spares the newest hour's worth on its disk.

**Test.** `a_node_that_hears_of_slots_after_their_deadlines_deletes_old_custody`.

**Cost.** None.

**Found by.** The review of 2bef8d9.
