# verdict-4: a member that moved unawares heard only colluders

**Showed.** Its IP address changed at 1 s or at 2.5 s, and its router did not say so. Three of three members passed a withheld blob each time (stories).

**Cause.** Honest words went to the old address, while colluders answered at the new one.

**Fix.** A witness whose listener pings from another address than its validated one sends `Astray` there, and its pong to the validated one. A pong that arrives cancels the `Astray`, so a NAT that sends from other addresses or ports costs nothing. At first a stray stood for as many deniers as in a fair sample of a typical assignment, and one member of six was still fooled. It now stands for a quarter more than in the worst assignment.

**Test.** `a_member_that_moves_and_is_not_told_is_not_fooled`, and `moving-victims`, which now expects nobody to be fooled.

**Cost.** A node behind such a NAT gets two answers to each ping. For one round trip after a move nothing shows it, which is like a detour: see admitted-2.

**Found by.** The review.
