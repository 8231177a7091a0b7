# gateway-13: with slow finality no put was confirmed

**Showed.** Finality took 180 s. 20 attempts at one put all failed, and published it 20 times (simulated).

**Cause.** `patience_s` is at most 160, and each repeat started afresh.

**Fix.** A gateway remembers, by digest and for 30 minutes, which slots could have an unconfirmed payload. A repeat goes on from there. That
is noted before the offer, as the client may hang up. It keeps 50,000, and the key with most loses one first. If a repeat gets no further
although the slot has been decided, the next starts afresh. A repeat at another gateway, or after a restart, may still publish a second
copy, which is harmless.

At first the trail was dropped as soon as a repeat found its slot decided, so a client that hung up again had its payload published twice, as a
tester saw. It is now kept for a whole patience after that.

**Test.** `a_put_is_confirmed_in_the_end_where_finality_takes_three_minutes`, and
`a_put_whose_blob_cannot_be_read_is_not_held_to_that_slot_for_good`.

**Cost.** Memory for up to 100,000 small entries.

**Found by.** The review.
