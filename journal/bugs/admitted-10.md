# admitted-10: in a network of one band, nobody took over a blob that the chain had rejected

**Showed.** A node did not fetch a blob that one peer held and served, if the chain had rejected its slot first (simulated).

**Cause.** There a member holds a blob by its own columns, and makes no offers. Its peers did not repair a rejected slot of which they had seen no
header.

**Fix.** Where one band is the blob, such a slot gets the same handful of attempts as an undecided one. A holder that knows only colluders now goes on
offering for the hour, to whoever it has met by then (custody-4).

**Test.** `a_node_of_one_band_gets_a_blob_that_others_hold_although_the_chain_has_rejected_it`.

**Cost.** In such a network, an empty slot costs each node about five rounds of small requests.

**Found by.** The project's own records.
