# custody-49: beside `confirm = "always"` and full blobs, an earlier slot is never confirmed

**Showed.** A node that confirms every slot was asked for one that it had missed. It said "unconfirmed" after 81 s, while another node confirmed that blob. With the default setting it took 11 s (real, scaled down).

**Cause.** By reading, each new slot takes the download, and the columns of the older one are dropped. Its time is used up in pieces that each start from nothing.

**Open.** Nothing has been tried yet. Keeping those columns would let the pieces add up.

**Test.** `always_beside_an_older_slot`, which is marked.

**Found by.** A tester.
