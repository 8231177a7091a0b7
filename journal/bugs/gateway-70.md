# gateway-70: a new gateway denied a payload that was a minute old

**Showed.** A second archive was begun at the chain's current slot, as the guide says. Its gateway was healthy and had no unsure slot. It gave 404 for a put of five slots earlier, and 200 at the next try (real).

**Cause.** A 404 covered only the slots from the origin on. The gateway also enters the last hour's earlier decisions, and serves their payloads, but did not wait for those.

**Fix.** The slots that must be settled begin with the first announced one that is still in custody, if that is before the origin. `unsure_slots` counts them too.

**Test.** `new_gateway`, and `a_ledger_that_begins_now_denies_no_payload_of_the_last_hour`.

**Cost.** A new gateway's first Keccak 404 waits until it has read the hour's tables. One that cannot be read holds 404s up until its hour ends.

**Found by.** An independent check.
