# puts-8: overlapping durable puts are not in the order of their 202s

**Showed.** Short puts that were acknowledged up to 24 ms before one of 8 MB were listed after it (real).

**Cause.** A put took its place before its write, and was answered when that write ended.

**Fix.** It is answered only after its client's earlier puts.

**Test.** `no_put_is_acknowledged_before_a_slower_one_ahead`.

**Cost.** A put that overlaps an earlier one waits for its write, and up to 20 ms more.

**Found by.** A tester, on real processes.
