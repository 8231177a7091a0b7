# custody-99: a short blob is lost with the members that voted for it

**Open, and no limit.** Nothing here was built or measured. All new figures are derived.

**Showed.** A builder gives a blob of 4 MiB or less only to one member, which votes and is destroyed at once. The blob is lost (simulated).

**Cause.** That of [custody-1](custody-1.md): a member votes before it has passed the blob on. The proof there covers only blobs over 12.5 MB, or a link that is attacked. A short blob on a working link could leave the member before the deadline, so this part is no limit.

## What a member could do

It cannot wait for receipts, since in an honest slot 65% may never give one. It can wait until it has *sent* enough to validators that it draws in secret, of whom 35% are honest and up.
If that is not done in time it says "unavailable". That is right for a builder that is late, and keeps promise 4 as long as an honest builder's blob leaves the time.

Today a member begins to fetch at 0.9 s, takes 0.21 s for each MB, and must decide by 3.55 s. Its uplink carries 3.1 MB/s, and is taken to do nothing else.

| What it sends before its vote | Bytes for a blob of `L`, at 1e-9 | Longest blob | What it takes |
|---|---|---|---|
| Bands or copies, in today's messages | over 8 MB for any `L` at full size | none | [Tried](custody-1.md). It fits at a grid of 64, where it cost 0.4 s. |
| The bare blob, to each of 48 | 48 `L` | 0.17 MB | A new message. Each taker builds the grid, and is then a holder. |
| Shards of a code, one to each validator drawn | 3.6 `L`: 1 / 0.35, a tenth for chance, and 15% for headers and a tag | 1.9 MB | A new message, a new kind of file, and a way to collect shards from all validators. |
| The same, only to those who say that they lack it | 2.2 `L`, with 60 / 35 in place of 1 / 0.35 | 2.9 MB | Also a round of offers, and a rule for when too few accept. |
| The same, with no overhead, sent as it arrives from 0.9 s | 1.7 `L` | 4.8 MB | A bound, and no design. |
| Any design | `L`, from 0 to 4 s | 12.5 MB | [The proof](custody-1.md#the-proof-that-it-is-a-limit). |

So the marked test with 64 KiB could pass by any of the first three rows. For the one with 4 MiB we know neither a design nor a proof.

**The proof does not stretch to 7.3 MB.** It is tempting to apply 60 / 35 to the whole 4 s. But that factor assumes that takers only keep what they get. If they pass it on and report on each other,
the member may learn who drops, and the honest takers' uplinks do the copying. We have not ruled that out. Even 7.3 MB would not cover 4 MiB.

**Why none was built.** The builder picks the length. Against each row it pads the blob to just over that row's figure, and the member must vote as it does today, since promise 4 holds for that length too.
So a row protects only a chain whose longest blob is under its figure, and a default chain's is 33.5 MB. Each would put a new wait on the path of promise 4, under the very attack that `held` is there for.
That is a reason to put it off, and no proof that the bug must stay.

**What protects a chain** is its quorum. If that is more than the faulty votes and any 5% of the validators together, as the example's is, a final blob has a holder left. `holdable_bytes = 0` also ends the loss where there is a roll call, and lets deniers stall the chain.

**Test.** `a_blob_of_four_mebibytes_outlives_a_member_that_votes_for_it_and_dies` and `a_blob_outlives_a_member_that_dies_as_it_votes_for_it`, which are marked.

**Found by.** An independent check of that proof.
