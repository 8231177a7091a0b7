# archive-4: fetched history was never checked

**Showed.** A flipped bit in a fetched segment was neither mended nor reported, and the batch got 503 once the source was gone (real).

**Cause.** Only what a receipt covers is checked, and a fetch wrote none.

**Fix.** Each fetched segment gets a receipt. The rounds give receipts to those that earlier versions fetched, in slots that have no other receipt.

**Test.** `fetched_history_is_mended_or_reported` and `an_object_of_every_kind_is_mended_or_reported`.

**Cost.** A small write for each fetched segment.

**Found by.** A tester, on real processes.
