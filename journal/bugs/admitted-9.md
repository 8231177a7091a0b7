# admitted-9: custodians lack the lines that a builder has spoilt

**Showed.** With one cell committed to wrongly, members say "available", and the custodians of that cell's column and row fail the audit (simulated,
scaled down).

**Cause.** A line that is no codeword cannot be rebuilt from half of its cells, and no true line has its root. The blob is still whole, since any half
of the columns define it.

**Open.** Two ways were weighed, and neither was built. To keep the spoilt cells themselves, custodians would need all of them from the builder, who
need not send any. To refuse the blob, the few who rebuild that column would have to bring every member a proof of half a column within the deadline.
The builder chooses when they can, so some members would always have voted. Custodians keep the other lines of their band, and readers rebuild the
blob around the spoilt ones.

**Test.** The scenario `spoilt-lines` is expected to fail.

**Cost.** A read of a spoilt column fetches half of all columns.

**Found by.** The project's own records.
