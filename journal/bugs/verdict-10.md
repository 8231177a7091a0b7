# verdict-10: the draw of a committee left out validators with high numbers

**Showed.** With honest validators at random 32-bit numbers and colluders at low ones, the colluders' yeses alone passed a count of members in 57 of 200 slots (unit test).

**Cause.** The draw seated only numbers below 2^31, so that newcomers would not change a devnet's committees. A count of members assumes a draw from the whole set.

**Fix.** The rule is gone from the specification and from all three implementations. The development chain draws again over its newcomers.

**Test.** `with_any_numbers_colluders_alone_never_pass_a_count_of_members`, and the vectors in `committee.json`.

**Cost.** A change of protocol for sets with such numbers. On a devnet a newcomer changes the committees, and can sit in one.

**Found by.** The review.
