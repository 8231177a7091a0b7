# custody-99: a short blob is lost with the members that voted for it

**Open.**

**Showed.** A builder gives a blob of 4 MiB or less only to one member, which votes and is destroyed at once. The blob is lost (simulated).

**Cause.** That of [custody-1](custody-1.md): a member votes before it has passed the blob on. The proof there covers only blobs over 12.5 MB, or a link that is attacked. A short blob on a working link could leave the member before the deadline, so this part is no limit.

**Tried.** Nothing beyond what custody-1 lists.

**Test.** `a_blob_of_four_mebibytes_outlives_a_member_that_votes_for_it_and_dies` and `a_blob_outlives_a_member_that_dies_as_it_votes_for_it`, which are marked.

**Found by.** An independent check of that proof.
