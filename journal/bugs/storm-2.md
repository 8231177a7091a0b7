# storm-2: under false denial, nodes outside the committee denied even a small blob

**Showed.** 60% denied a blob of 9 kB. All honest members held it and the chain accepted it, while all 64 other honest validators said `roll_call_failed` (real processes). So did 207 of 219 honest nodes in `deny-most-small` (simulated, scaled down). admitted-7 is the same bug.

**Cause.** Only members fetched a blob before the deadline. The others had only the roll call, which denial stops.

**Fix.** From 2 s, a node outside the committee fetches the blob if its count is failing or it is being denied, and if the honest uplinks could send it to everybody in time. Otherwise, if it is denied, its reason is `denied`, which says that it could not tell. A first attempt fetched only on a denial, and 50 nodes still missed in one slot and all in another: colluders deny as late as they can.

**Open.** That covers blobs of up to about 650 kB at 25 Mbit/s (derived; it was not run at full scale). Members can hold 4 MiB, but 10,000 copies of that are 42 GB, and 3,500 honest uplinks send 22 GB in 2 s. A grid of 32 hides this, because its blobs shrink faster than its links. Builders that fell back to 650 kB would close the gap, at a sixth of the throughput under denial.

To let every denied node fetch whatever a member would was built, and failed. With a blob that has the ratio of 4 MiB to the links, 3 of 416 honest nodes outside the committee held it in time, and custodians turned away 342,000 requests
(simulated, scaled down, one slot). A custodian cannot serve the honest ones first, since it cannot tell them from the deniers.

**Test.** `other_nodes_hold_a_short_blob_that_the_malicious_deny`, and the marked `other_nodes_hold_any_blob_that_members_can`.

**Cost.** A new reason in the verdict log and the interfaces, which an older version cannot read. Where most validators keep silent, every node fetches a short blob, keeps it for the hour and offers it on.

**Found by.** The promise check.

## Proof that no design avoids it for a full blob

*Assumed:* promise 1 holds with no trust in the network, up to 60% collude, the blob cannot be compressed, and links are the default ones.

Take a slot with an honest builder, in which 60% keep silent and 5% are down, and an honest node that says "available" after receiving fewer bytes than the blob has. Whatever it heard came from the builder and from at most 35% of the validators.
Now let that builder and that 35% be the colluders, send the node exactly the same, and send nobody else anything. The node cannot tell the two slots apart, since the others' silence looks the same, so it says "available" again.
But now all that honest nodes have is what it received, which is less than the blob. That breaks promise 1. Votes and other signatures do not help, since 35% can all be colluders, in the committee too.

So every honest node that says "available" there has received a blob's worth. 3,500 of them need 117 GB for 32 MiB, and in 4 s their uplinks and the builder's carry 44 GB. Most cannot say it.

The bound is 12.6 MB a blob, or 4.6 MB if the colluders also ask, as they can without being told apart (derived). Between today's 650 kB and that, it is a missed target, and not a limit.

## An independent check

This judgement is model-labelled, and was made by reading.

**It stands for a blob of over 12.6 MB** at full scale, if the 60% tell nodes outside the committee nothing that counts. The figures are right. In the second slot the honest would answer, so the first must have the 60% act as nodes that lack the blob, which they can.

No marked test lies inside it as CI runs them.

- `other_nodes_hold_any_blob_that_members_can` stands for 4 MiB, which is under both bounds.
- The twelve scenarios are scaled down to a grid of 64. The blob then has 0.5 MB, and an uplink carries 5.2 MB in 4 s. They fail because `holdable_share` forbids the download, and not for want of bytes (derived).
- At full scale, seven of them would lie inside: `deny-most`, `deny-late`, `hostile-ruthless`, `attack-crowded-samples`, `attack-herd`, `attack-last-word` and `attack-spent-samples`.
- Five would not. `mid-4000-fallback` has 10.4 MB. In `power-cuts` 70% are honest. In `confirmed`, `attack-ping-storm` and `attack-ruthless-turncoats` some colluders say "yes", so over 60% do.
