# deadline-1: a member with the whole blob on its own disk said "unavailable"

**Showed.** One honest validator with 41% of the stake had all columns synced by 1.2 s. The rest kept silent in 129 keys, and it said `unproven` in every slot (real).

**Cause.** Own columns counted as the blob only in a slot with no roll call, and a stream took only the home band from them.

**Fix.** When a stream or a confirmation gathers a blob, own columns that are half of all are written as that blob. So they are, in or outside the committee, if the node has no verdict by half of the deadline. The member is then a holder like any other.

To wait for the stream alone failed on real processes, since a busy host puts that off until it is too late. To count the band's file as the blob lost. It has no parity and is not handed on, which would have widened [custody-1](custody-1.md).

**Test.** `a_member_whose_own_columns_are_the_blob_holds_it_and_hands_it_on`.

**Cost.** Such a member writes its columns twice in a slot that no count settles.

**Found by.** A tester, on real processes.
