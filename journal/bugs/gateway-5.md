# gateway-5: one liar in `gateway.nodes` stopped puts

**Showed.** With two honest nodes and a liar, one put was confirmed in 90 s, and 7 slots had no record. `/health` was 200 (real).

**Cause.** All lists were merged, and the last one won. A list that changes is fetched every 2 s, and a steady one every 60 s.

**Fix.** Each node's list is kept apart, and filled in from the others only where it says nothing. A read uses the list whose last read was
least delayed, so a node that lies about some bands only, and slows reads without failing them, is left too. The blame halves each minute,
so an honest list that met a bad blob is tried again.

**Test.** The case `lying_peer_list`, and `reads_settle_on_the_true_list_and_come_back_to_it_after_a_failure`.

**Cost.** A liar delays one read at the start, and another now and then while reads by the honest lists are slow as well. Until
[gateway-40](gateway-40.md) those reads failed.

**Found by.** The review.
