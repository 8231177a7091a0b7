# custody-70: soon after custody is lengthened, a new disk counts expired slots as lost

**Showed.** A chain went from one hour of custody to two, and a node then got an empty disk. It fetched all that its peers had, and counted the accepted slots that had expired under the old period as lost (in virtual time).

**Cause.** Only a folder's own note says what had expired ([custody-57](custody-57.md)). To a new disk those slots look like any that no peer serves.
They look the same to a node that was down for over an hour and returns with its first longer period ([custody-71](custody-71.md)).

**Open.** The count falls to 0 by itself once the new period has passed. To take a run of absent old slots for expired would hide a real loss. A fix needs the chain, or peers, to say
from which slot a period applies. That is a new field or message, and was not built.

**Test.** `a_new_disk_owes_nothing_that_had_expired_before_the_period_grew` and `a_node_that_was_long_down_owes_nothing_that_had_expired` are expected to fail.

**Cost.** A false alarm, and 206 until each such slot has been sought three times.

**Found by.** A tester, by reading.
