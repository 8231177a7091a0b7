# admitted-12: a flood that starved only repair made a node call a slot lost

**Showed.** With every answer about one slot dropped, and live slots passing, a wiped node counted that slot as lost and was ready (simulated).

**Cause.** An attempt counted against a slot if it brought nothing, whatever the reason.

**Fix.** Validators now tell each other "absent" outside live slots. An attempt counts only if a fifth of those that it asked said so, and fewer said
"busy", or if it has shown the grid to be forged. Colluders who say "absent" while a flood drops all honest answers can still cause it, and that is
still loud.

**Test.** `a_node_whose_repair_is_starved_calls_no_slot_lost`.

**Cost.** A small datagram for each request that cannot be served. Colluders who say "busy" can keep a node unready for the hour of a slot that is
truly lost.

**Found by.** The project's own records.
