# archive-18: a silent source made a Keccak get fail beside an honest one

**Showed.** With two copies of the batch that the honest source lacked, each get had 503 after 60 s (real).

**Cause.** The slots were tried one after another, and each waited 30 s for the silent source.

**Fix.** An old slot has a second before the next is tried beside it.

**Not covered.** Dozens of such copies, or a few that fill the memory for gets, still use up the time while a source is silent.

**Test.** `a_silent_source_hides_no_batch_behind_its_copies`.

**Cost.** A slow get of a payload with several copies may fetch more than one.

**Found by.** A tester, on real processes.
