# custody-70: soon after custody is lengthened, a new disk counts expired slots as lost

**Showed.** A chain went from one hour of custody to two, and a node then got an empty disk. It fetched all that its peers had, and counted the accepted slots that had expired under the old period as lost (in virtual time).

**Cause.** Only a folder's own note says what had expired ([custody-57](custody-57.md)). To a new disk those slots look like any that no peer serves.
They look the same to a node that was down for over an hour and returns with its first longer period ([custody-71](custody-71.md)).

**Fix.** A validator declines with *expired* if it knows that the slot's custody has ended. If nobody serves a slot that is over an hour old, and 65% of those asked say that (with `colluders_max` at 60%), the node takes it and all earlier slots
for expired, and says so in turn. To take any run of absent old slots for expired lost: it would hide a real loss.

**Test.** `a_new_disk_owes_nothing_that_had_expired_before_the_period_grew` and `a_node_that_was_long_down_owes_nothing_that_had_expired`.

**Cost.** A new reason on the wire, which bb811bb2 drops. If over a third of the peers asked have new disks at once, or lie, the false alarm remains. Colluders with a lucky sample can hide the loss of slots that are over an hour old.

**Second fix.** With new disks at three of five validators, a node still counted 39 expired slots as lost (in virtual time). A new disk now declines with *unknown* ([the rule for waiting](../repair.md#when-a-wait-ends)). If all who were asked have answered, the share leaves those out.
`several_new_disks_owe_nothing_that_had_expired_before_the_period_grew` failed before. Once every honest keeper has a new disk, one liar can hide the alarm for slots that are over an hour old.

**Found by.** A tester, by reading.
