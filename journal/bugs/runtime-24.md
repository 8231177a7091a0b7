# runtime-24: a second join with more than an hour of slots was refused

**Showed.** A client that joined again and listed over 303 slots got 409, once the node had forgotten the set of the oldest (real
processes).

**Cause.** A set that is over an hour old is ignored, but its slots were then refused for having none.

**Fix.** They are ignored too. The document also says now how to join with more sets than fit one call.

**Test.** `long_joins`.

**Cost.** None.

**Found by.** A tester.
