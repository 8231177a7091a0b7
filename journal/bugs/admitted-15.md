# admitted-15: a put of a whole blob misses the 16 s

**Showed.** A put of a whole blob that comes just after a slot has started takes over 16 s, on a chain that decides three seconds into a
slot (simulated).

**Cause.** It is read back from the custodians after the decision, which takes 2.7 s at the default `read_mbit` (derived).

**Open.** We built a confirmation that reads only the table, and checks the payload in hand against the header. The put then took 15.9 s in place of 18.6. But where the
custodians served the table and withheld the rest, it was confirmed all the same, and a gateway on another archive could not get it. The present code
refuses that put (all simulated). So a committee that was fooled would fool the gateway too, and we took the change out.

To begin the read before the decision was not built, since it would fill a validator's downlink while that samples. It can at best make the decision cost no time, and
with a decision one second into the slot the put still took 16.6 s (simulated; a third of a second of that is the small grid's table).
Nor can any earlier read do: a put that has just missed a slot waits 12 s, the builder needs over 2 s to send the next blob out, and the read takes 2.7 s (derived).
Safety comes first, so the time stays, and the guide gives it. Raising `read_mbit` shortens it.

**Test.** `a_put_of_a_whole_blob_takes_at_most_a_slot_and_four_seconds`, which is expected to fail.

**Cost.** None.

**Found by.** The project's own records.
