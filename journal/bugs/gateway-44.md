# gateway-44: a slot that a decision had skipped could still be announced

**Showed.** After the decision on slot 2 with `previous` 0, the announcement of slot 1 got 204. A repeat of that true decision then got 409 (real).

**Cause.** Decisions were held against announcements, and not the other way round.

**Fix.** Such an announcement gets 409, and changes nothing.

**Test.** The case `edge_inputs`.

**Cost.** None.

**Found by.** A tester.
