# gateway-32: a hung archive folder took a thread for each listing

**Showed.** Read from the code. Each listing of a folder that hangs kept a thread after its caller had given up, until the pool that reads
from custodians also need was used up.

**Cause.** Reads and writes wait for a turn that they keep while they hang. Listings did not.

**Fix.** They do now, with 32 turns.

**Test.** `listings_that_hang_are_bounded_though_their_callers_give_up`.

**Cost.** None.

**Found by.** A tester.
