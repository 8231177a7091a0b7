# verdict-14: false denial fails a full blob

**Showed.** When 60% deny a full blob, 12 of 12 members say "unavailable" (simulated, scaled down), and so did 39 of 40 on real processes. With the other colluders silent, 98 of 100 members bear 7% false deniers, 51 bear 8%, and none 9% (a model of one member among 10,000).

**Cause.** A member cannot tell false deniers from the honest custodians of a withheld blob, and cannot download a full blob in time.

**Open.** No fix is known. From 35% deniers on, one member sees the same as it would of a withheld blob, under any protocol: the deniers act towards it as honest nodes would that had been sent nothing, while the builder and the rest could be the colluders. An independent check attacked this. It stands for one member. For the whole committee it stands only while what a peer tells one member cannot be proven to another, as with MACs. Signed receipts would lift that, but the check found no scheme with them that fits the links. The argument says nothing of fewer than 35% deniers, or of blobs between 4 MiB and 25 MB, which fail too.

A withheld blob has at least 13.5% deniers, so 8 to 13% is lost to margins. The greatest is the 35% of noes that may be missed unnoticed. With none of it a member would bear about 13% (derived), and would then be fooled by any loss or detour that spares colluders, which is admitted-2. Twice the witnesses would gain about one point for twice the subscriptions (derived). Neither was built, since both trade a wrong "available" or a crowded host for a late slot.

**Test.** `the_deadline_holds_when_the_malicious_deny_a_full_blob`, which is marked. `how_many_false_deniers_a_member_bears` prints the figures.

**Found by.** The review, and the promise check.
