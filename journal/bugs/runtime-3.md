# runtime-3: one key signed both "available" and "unavailable" on a slot

**Showed.** A key signed both votes after a lost disk, a lagging client and a clock that was 6 s back, and when a second process ran on it
(real processes). It did so too after a lost disk and a client that gave the slot a later start (virtual time).

**Cause.** The ballot signed "unavailable", which no chain counts. Every guard against a second verdict was therefore also a guard against a
slashable signature, and none of them can see a second process.

**Fix.** Only "available" is signed. The other form is gone from the specification, the vectors, both tallies and the promise check, and
with it the rule that `thin_view` is not voted. A key now signs one statement for a header, the same bytes each time. If a builder
equivocates, two runs can still sign one header each. Both votes are true, and a tally counts the first.

**Test.** `three_faults`, `one_key_twice` and the story `retimed_slot`.

**Cost.** A chain can no longer tell a member that found nothing from one that is down, unless its own client passes the `verdict` event on.

**Found by.** The review.
