# gateway-41: forty keys that read nothing kept another key from its large gets

**Showed.** Beside 40 keys that read nothing, three of five large gets by another key got a 503 (real, seen once). It also shows in virtual time.

**Cause.** There is memory for 16 of the longest answers, and an unread one keeps its part for 10 s. Each part that came free went to whichever call
looked first, and nearly all calls were those keys'.

**Fix.** A key that has left an answer unread for 9 s waits, for five minutes, behind any other key that has no memory yet.

**Test.** `forty_keys_that_read_nothing_cost_another_key_no_answer`.

**Cost.** A get still waits up to 10 s beside such keys, and 10 s more for each 16 of them that have yet to be found out (derived). Keys that do read,
however slowly, kept their memory ([gateway-50](gateway-50.md)).

**Now.** [One ration and a simpler queue](../rationing.md) have replaced this fix.

**Found by.** A tester.
