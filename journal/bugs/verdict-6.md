# verdict-6: a validator that was back after an hour counted on peers that had forgotten it

**Showed.** After 305 slots outside the set, three of three members behind a NAT passed a withheld blob, and one of three at round trips near 400 ms (stories).

**Cause.** Peers drop a validator that no set of the last hour names, and speak only to validated addresses. The node still took them to have its address.

**Fix.** A node greets all its peers when a new set brings it back. A witness that has a subscription and no address for it answers its pings with `Astray`. One that has no subscription owes no words, and sends a pong as before, so views that differ cost nothing.

**Test.** `a_validator_that_was_out_of_the_set_for_an_hour_does_not_count_on_peers_that_forgot_it`.

**Cost.** Two hellos for each peer on a return.

**Found by.** The review.
