# admitted-15: a put of a whole blob misses the 16 s

**Showed.** A put of a whole blob that comes just after a slot has started takes over 16 s, on a chain that decides three seconds into a
slot (simulated).

**Cause.** It is read back from the custodians after the decision, which takes 2.7 s at the default `read_mbit` (derived).

**Open.** Two ways were weighed, and neither was built. To check the payload in hand against the header would confirm a put that no
custodian has been seen to serve, so a committee that was fooled would then fool the gateway too. To read before the decision would load the
custodians while the committee samples. Safety comes first, so the time stays, and the guide now gives it. Raising `read_mbit` shortens it.

**Test.** `a_put_of_a_whole_blob_takes_at_most_a_slot_and_four_seconds`, which is expected to fail.

**Cost.** None.

**Found by.** The project's own records.
