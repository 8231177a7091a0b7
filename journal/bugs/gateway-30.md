# gateway-30: a gateway learnt a new set's addresses up to a minute late

**Showed.** Four validators were replaced by four others, with three slots' notice. A put in the new set's first slot took 37 s (real).

**Cause.** A gateway that is not a validator slept for 60 s once a node had given the same list twice.

**Fix.** It also asks again when a set is named, at each slot within two of a change of sets, and when a read for a put or a get has failed.

**Test.** The case `gateway_meets_new_set`.

**Cost.** A few more requests to `gateway.nodes` at each change of sets.

**Found by.** A tester.
