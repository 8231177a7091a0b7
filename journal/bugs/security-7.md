# security-7: hellos before the first slot took memory without a useful bound

**Showed.** With a first set that starts at slot 1000 and no slot announced, five million hellos from 60 validators took 42 MB, against 2.6 MB otherwise (unit test).

**Cause.** The replay filter shares its room among the validators of the datagram's slot. Slot 0 had no set, so each sender got all of it.

**Fix.** It shares the room by the first set that there is from that slot on.

**Test.** `hellos_before_the_first_slot_take_bounded_memory`.

**Cost.** None.

**Found by.** The review.
