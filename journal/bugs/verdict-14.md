# verdict-14: false denial fails a full blob

**Showed.** When 60% deny a full blob, 12 of 12 members say "unavailable" (simulated, scaled down), and so did 39 of 40 on real processes. With the other colluders silent, 98 of 100 members bear 7% false deniers, 51 bear 8%, and none 9% (a model of one member among 10,000).

**Cause.** A member cannot tell false deniers from the honest custodians of a withheld blob, and cannot download a full blob in time.

**Fix.** A member streams the blob while it is being seeded, and passes on `held`, which no denial touches. That takes 250 Mbit/s down for a full blob, and [silence off](../silence-off.md), as it is by default.
The rest of this page is about a network that trusts silence, whose members do not stream.

For that no fix is known. From 35% deniers on, one member sees the same as it would of a withheld blob, under any protocol: the deniers act towards it as honest nodes would that had been sent nothing, while the builder and the rest could be the colluders. An independent check attacked this. It stands for one member. For the whole committee it stands only while what a peer tells one member cannot be proven to another, as with MACs. Signed receipts would lift that, but the check found no scheme with them that fits the links. The argument says nothing of fewer than 35% deniers, or of blobs between 4 MiB and 25 MB, which fail too.

A withheld blob has at least 13.5% deniers, so 8 to 13% is lost to margins. The greatest is the 35% of noes that may be missed unnoticed. With none of it a member would bear about 13% (derived), and would then be fooled by any loss or detour that spares colluders, which is admitted-2.

Twice the witnesses were built: a member subscribes to all 10,000, in the same time. These figures are from the model of one member, in 100 histories each.

| Witnesses | Unnoticed share | Pass with 7, 8, 9, 10 and 11% false deniers | Fooled when 50, 55 and 60% of the subscriptions to honest peers are lost |
|---|---|---|---|
| 5,000 | 35% | 98, 51, 0, 0, 0 | 0, 2, 63 |
| 10,000 | 35% | 100, 100, 100, 96, 37 | 33, 100, 100 |
| 10,000 | 42% | 100, 100, 63, 2, 0 | 0, 2, 95 |

The second row bears three points more, but only because its limit lies closer to what a withheld blob causes. It was also fooled by a detour of 200 ms, which the first was not. The third row gives that
margin back, and is left with one point. It is still a little easier to fool, and doubles the subscriptions and noes that fill a crowded host ([checks-2](checks-2.md)). Neither was kept. Neither ran in the simulator.

**Test.** `the_deadline_holds_when_the_malicious_deny_a_full_blob`, on default settings. `how_many_false_deniers_a_member_bears` prints the figures.

**Found by.** The review, and the promise check.
