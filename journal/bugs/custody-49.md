# custody-49: beside `confirm = "always"` and full blobs, an earlier slot is never confirmed

**Showed.** A node that confirms every slot was asked for one that it had missed. It said "unconfirmed" after 81 s, while another node confirmed that blob. With the default setting it took 11 s (real, scaled down).

**Cause.** Each new slot takes the download, and the columns of the older one are dropped. Its time is used up in pieces that each start from nothing.

**Fix.** Once the download of a slot that the client asked for late has columns, it gives way to no slot that only `always` wants. It still pauses for live slots, and still has only its 24 s.
A slot that it holds up gets the same right, or the loss would only move to that one, and says "pending" at its end if its header is known.
A slot that the node needs for a verdict or to check its silence, or that the client asks for, takes the link as before. So nothing changes without `always`.

*Not built.* To keep the dropped columns takes a second blob in memory or a second draft on the disk.

**Test.** `always_beside_an_older_slot` and `an_earlier_slot_is_confirmed_among_full_blobs_and_costs_none_of_them` fail without it. `an_earlier_blob_that_comes_only_in_part_makes_no_later_one_unconfirmed` guards the cost.

**Cost.** The next slots are confirmed later, until the link has caught up. A request for a blob that comes only in part holds them up for 24 s: among full blobs, one was then confirmed after six later ones (simulated, scaled down).
With less time to spare, such a slot can end as "unconfirmed". A link with none still gives an earlier slot no turn ([custody-18](custody-18.md)).

**Found by.** A tester.
