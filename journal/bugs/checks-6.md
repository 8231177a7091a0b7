# checks-6: `expect.available` passed over no members at all

**Showed.** Simulated. With no builder and a stall of 1 ms on every link, `expect.available = "all"` passed, beside
`committee_on_time=0.0000`.

**Cause.** Nobody was steady, and no misses among nobody were few enough.

**Fix.** A slot of `expect.available` fails if it has no steady member, unless only one host of several is being judged.

**Test.** `blind_spots::available_does_not_pass_on_no_members_at_all`, in the lab's `planted_bugs`.

**Cost.** None.

**Found by.** The review.
