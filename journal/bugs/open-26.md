# open-26: beside a crowd, a modest client's puts are refused now and then

**Showed.** Beside 64 busy clients, 5 or 6 of 22 modest puts were refused (real). Some are refused even if each modest client wants under half of an equal share (simulated). Under an overload of gets, a few refusals came only after 30 s (real).

**Cause.** By reading: each blob is shared out anew, so a client saves nothing up while it is idle. Among 67 clients an equal share is less than one of its larger puts, and a few in a row are over it.

**Open.** No fix was tried. Credit for idle slots would have to pass from builder to builder, or rest on the gateway's word.

**Test.** `modest_clients_are_served_beside_a_crowd` in `crates/gateway` is expected to fail. No test shows the slow refusals.

**Found by.** The project's own load runs.
