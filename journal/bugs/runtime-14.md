# runtime-14: in the example chain, the first author chose a later slot's randomness

**Showed.** The first author tried secrets until slot 8's randomness began with a zero byte, and the real chain gave that very value (a unit
test).

**Cause.** The first turn of authors reveals nothing, so the first secret was chosen knowing all that came before its reveal.

**Fix.** Secrets are gathered, and count only once a third of the validators have revealed one. One of those is honest. Stirring in the
commitments lost, because an author could grind those.

**Test.** `the_first_author_cannot_choose_a_later_slots_randomness`.

**Cost.** The randomness can be foreseen for a third of a turn longer than before. A real chain would put a first commitment beside each key
in its genesis. Blocks of the earlier version would give other slots, so their file is refused, and left as it is.

**Found by.** The review.
