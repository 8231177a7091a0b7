# gateway-33: with `everything`, a lost put could pass for a slot that was not yet copied

**Showed.** A confirmed put was lost from a slot that had not been copied whole, and the custodians no longer had it. `damaged_slots` stayed
0, and so `/health` 200, until the hour ended (simulated, in about 1 of 10,000 histories).

**Cause.** Any failure in such a slot counted as "not yet copied".

**Fix.** What the receipts cover is checked first, and its loss is damage.

**Test.** `a_lost_put_is_damage_also_in_a_slot_that_has_yet_to_be_copied_whole`.

**Cost.** Those segments are read once more.

**Found by.** The seeded histories.
