# verdict-3: deniers that had not heard of the slot seemed to consent

**Showed.** When the deniers got the announcement 12.5 s late, three of three members passed a withheld blob with no noes (stories). Two of two did on real processes.

**Cause.** A node dropped the roll call of a slot that it did not have, and colluders answered the pings in its place.

**Fix.** A validator that cannot speak answers a ping with `Astray`, at the ping's source, and the listener takes each such stray for a denier that it cannot hear. That covers witnesses that have left the slot or restarted in it too. A witness that hears of the slot after the first subscriptions may have come speaks to all its listeners for 4 s. Colluders can send `Astray` too, so a witness counts as a stray or as a no, and never as both.

**Test.** `deniers_that_have_not_been_told_of_the_slot_are_not_taken_to_consent`, the rules in `rules/pings.rs`, and the histories of `draw_astray`, which find the planted bug `NobodySaysAstray`.

**Cost.** A new message. An honest node that lacks the slot now weighs about as much as a false denier: members bear about 6% of the validators so, and other nodes about 1% (derived). Strays are a sample, so the bound of 1e-9 is not proven for them.

**Found by.** The review, and the promise check.
