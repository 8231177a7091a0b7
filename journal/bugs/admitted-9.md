# admitted-9: custodians lack the lines that a builder has spoilt

**Showed.** With one cell committed to wrongly, members say "available", and the custodians of that cell's column and row fail the audit (simulated,
scaled down).

**Cause.** A line that is no codeword cannot be rebuilt from half of its cells, and no true line has its root. The blob is still whole, since any half
of the columns define it.

**Open.** With this commitment there are two ways, and the builder can bar each.

*To serve the line.* The builder need tell nobody the spoilt cell. The path of every other cell of its lines has a hash that depends on it, so nobody can
prove even one of them without breaking the hash.

*To refuse the blob,* on a proof from whoever finds the spoilt column. The trial was of what any such proof could do at best, which is to reach everybody as soon as one honest node
has it. In `spoilt-lines` 82 honest nodes find the column by the deadline, so a proof would pass that scenario. But with a builder that also leaves the spoilt
band unseeded, **none finds it,** 49 of 50 members say "available", and the audit fails as before, in 102 of 1,251 cases (simulated, scaled down to a grid of 64). So no proof was built.
Members cannot refuse a blob for one band that is not served either, since an honest slot looks the same when that band's custodians are cut off or deny.

What would close it is a commitment that proves the encoding, such as KZG. That is another design, and was not tried. Custodians keep the other lines of their band, and
readers rebuild the blob around the spoilt ones.

## The proof, and how far it goes

**Claim.** With a commitment that does not prove its encoding, no protocol keeps promise 4 and also lets every honest custodian serve its proven lines of every blob that is called "available".

**Assumptions.**

1. A line is served with paths to a root in the signed manifest. Roots are hashes of cells, and BLAKE3 has no preimages or collisions that anybody can find.
2. Nothing that the builder sends proves that *every* root is that of the blob's true line. Fingerprints and samples show only that the lines which a node has seen are right.
3. Promise 4 holds although some honest custodians cannot be heard. Any one band's custodians may all be malicious, down or late, as far as a member can tell.
4. Within the deadline, no honest node that a member must hear from extends the whole blob and hashes all of its lines again. A member on the ground `counted` has only its samples and its band.

**Proof.** In slot A the builder is honest, and band `b` is silent towards the members. By 3 and 4 they say "available" without anybody having checked the roots of `b`. In slot B the builder commits to a random secret value in place of one cell of `b`, gives that cell to nobody, and seeds nothing of `b`.
A member whose samples miss that cell and its lines sees only hashes in which the two differ, and by 1 and 2 cannot tell them apart. So it says "available" in B. The path of every cell in that column and that row contains a hash that depends on the secret. By 1 nobody can make one, so their custodians cannot serve them.

**This is a limit of the commitment, and not of all designs.** Dropping 2 avoids it, by KZG or by a succinct proof of the encoding. Dropping 4 avoids it too, if every voter fetches and extends the whole blob, which gives up sampling. Neither was built or measured.
To serve the *true* line in place of the committed one needs no new commitment, but a reader could check it only by fetching half of all columns, which is what it does today.

**Test.** The scenario `spoilt-lines` is expected to fail.

**Cost.** A read of a spoilt column fetches half of all columns.

**Found by.** The project's own records.

## An independent check

This judgement is model-labelled, and was made by reading.

**It falls.** The argument is sound for a commitment of hashes, but the task asks only for a commitment to each cell. With KZG over both dimensions, a cell that verifies lies on the codeword, so a builder cannot spoil a line.
Nobody has shown that this misses the deadline. `spoilt-lines` shows a cost of the chosen commitment, and remains a bug.
