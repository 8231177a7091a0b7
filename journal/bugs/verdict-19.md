# verdict-19: a restarted member took the silence of dead addresses for consent

**Showed.** While a member was down, the honest nodes came back at new addresses. So did the member, with no boot node. It passed a withheld blob in three of four slots (real processes).

**Cause.** The fix of storm-1 took over any view of the last hour. A ping to a dead address draws no `Astray`, and peers that had moved could not reach the member to say so.

**Fix.** A view is taken over only at the same address, where peers that have moved go on greeting the node and overdue witnesses reach it, and only for ten minutes. If most honest peers move in those minutes, they are down as far as this node can tell until it has their hellos. That is verdict-11, and the limits name it.

**Test.** `a_view_is_taken_over_only_soon_after_on_its_own_chain_and_at_the_same_address`.

**Cost.** Colluders can hide from a node that restarts later or elsewhere, as from a new one. It then abstains for as long as they keep silent.

**Found by.** A tester, who attacked the fix of storm-1.
