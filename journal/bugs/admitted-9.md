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

**Test.** The scenario `spoilt-lines` is expected to fail.

**Cost.** A read of a spoilt column fetches half of all columns.

**Found by.** The project's own records.
