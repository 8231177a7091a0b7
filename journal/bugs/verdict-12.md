# verdict-12: silent colluders made a node that had moved abstain for good

**Showed.** After a move, a moment without an address or a new IPv6 address, a member abstained for as long as 60% answered no hello (stories). Four of twelve members missed two slots after a quarter of the honest nodes had moved (simulated, scaled down).

**Cause.** A listener counted only on peers that had confirmed its present address, and then took 60% of all validators off those.

**Fix.** It counts on every peer that it had validated. A validator that cannot speak answers a ping with `Astray`, at the ping's source, and the listener takes each such stray for a denier that it cannot hear. Its health goes by the same peers, unless fewer have confirmed its address than colluders can account for.

**Test.** The stories in `roll_call::after_an_upset`, and `the_deadline_holds_when_colluders_ignore_nodes_that_have_moved`.

**Cost.** See verdict-3. Colluders can still hide from a new node: it cannot tell them from honest validators that it has not been shown.

**Found by.** The review.
