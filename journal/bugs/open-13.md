# open-13: a few members corrupted after the randomness pass a false count

**Found by.** The project's own records ([the check of vouchers](../vouchers-logs-and-sources-checked.md)).

**Showed.** Where 240 of 400 members collude, 19 to 28 more pass the count of a node outside the committee (a test of the rules).

**Cause.** A node's vouchers follow from the public randomness, so an attacker who can still corrupt members knows which it needs.

**Open.** No fix has been tried. The promises assume that colluders are fixed before the randomness. A secret order took 60 to 67, and so only raises the price.

**Test.** `thirty_members_corrupted_after_the_randomness_pass_no_count` is marked.
