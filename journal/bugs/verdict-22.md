# verdict-22: strands that only members are shown make some of them miss

**Showed.** With 60% who deny, and who give their own strands only to the honest members of each band, 142 of 144 members were on time (simulated, full scale, one seed). In the lab that is `streams = { decoys = true }`.

**Cause.** A member guessed which strands other lanes have from those that reach its own. Colluders fill that sample with strands that no honest custodian has. That also made the slot look healthy, so the member began late.

**Fix.** A member asks a custodian only for what that custodian's bitmap shows, and learns of a poor supply from other bands' pongs. Decoys are now a part of `ruthless`, against which 140 of 140 and 149 of 149 were on time (simulated, full scale): see [the trials](../streams-at-their-limit.md).

**Test.** `strands_that_colluding_distributors_show_only_to_members_do_not_stop_them` counts the requests for decoys, since a small blob leaves time for any number of them. `a_member_whose_own_band_looks_healthy_begins_early_if_other_bands_report_a_poor_supply` has the start.

**Cost.** None in bytes: bitmaps and notices take less of an uplink than before.

**Found by.** An independent check.
