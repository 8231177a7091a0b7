# puts-9: each try of a put that hung up is charged

**Showed.** A client with a timeout of 3 s spent its quota on four tries of one payload, and then got 429 for it (real).

**Cause.** A hang-up made the charge final, and nothing tied it to the payload.

**Fix.** All tries of a payload share one hold on the quota. It is charged if the payload is published, and freed once it cannot be.

**Test.** `tries_that_hang_up_share_one_charge`, and `put_model`.

**Cost.** A put under a quota takes one more sync. One that got 503 keeps its price held until its offer has lapsed.

**Found by.** A tester, on real processes.
