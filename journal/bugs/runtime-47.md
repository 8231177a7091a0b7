# runtime-47: a new tenure does not know that the last run saw two headers

**Showed.** A member had proof of two headers 7 s before the slot's start. Half a second later it came back on an empty folder, and its client announced the slot only after the join. It then voted "available".
If the join listed the slot, it cast no vote (simulated). The blob was there, and the first run had recorded no verdict.

**Cause.** The word that bars such a slot ([runtime-42](runtime-42.md)) goes only to a run of the same tenure. A new tenure sits a slot out if its join lists it, or if it starts within 6 s ([restarts](../../spec/verdict.md#restarts)). Here neither holds.

**Narrowed.** A run that still has its folder finds the evidence there, if that was written in time, and sits the slot out whatever its tenure.

**Open** on an empty folder. That run gets the same inputs as a newcomer, who owes a verdict, so [no design can close it](../two-runs-of-a-key.md#what-no-design-can-close). It is part of the assumption of promise 3.

**Test.** `a_new_tenure_does_not_vote_in_a_slot_of_which_its_folder_has_two_headers` and `a_log_says_of_which_slot_its_folder_has_two_headers`. `a_new_tenure_with_a_lagging_client_does_not_vote_after_two_headers` is marked.

**Found by.** Reading the fix of runtime-42.

**Fixed** by [claims](../claims.md). The first run claims the slot when it is announced, so its peers bar any run on another folder. The marked test had no peers that kept claims, and is now
`a_new_tenure_with_a_lagging_client_does_not_decide_after_two_headers`. What is left is that of [runtime-21](runtime-21.md).
