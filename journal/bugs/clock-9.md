# clock-9: a step back while the process listed its blobs hid a break, so one key told two verdicts

**Showed.** A key failed over to an empty folder and back. The first host's clock was 7 s fast, and was put right while its process synced its folder at the start. It took a break of 12.4 s for a short one,
and recorded "unavailable" after the standby's "available" (real, with a sync of 0.6 s).

**Cause.** The break was worked out by one reading of the wall clock, and later steps were measured against another. A step between the two was taken out of nothing.

**Fix.** `OpenedLog` reads the clocks once for both, and a runtime takes its log in no other form.

**Test.** `a_step_back_while_the_process_starts_does_not_shorten_its_break`, which now also has a step before the runtime is made.

**Cost.** None.

**Found by.** A tester.
