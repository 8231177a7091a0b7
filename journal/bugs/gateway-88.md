# gateway-88: a source that drips true bytes sets the pace of a sync

**Showed.** By reading: the source that last delivered was asked first, and the next only after a second. One that took 0.9 s for each true part would hold 100 fetches to 90 s, beside a source that takes 1 ms (derived).

**Fix.** After a fetch of 50 ms or more, the next asks all sources at once, and the quickest is then preferred. Those 100 fetches take 1.0 s (simulated).

**Not covered.** A source that answers within 50 ms stays preferred, and so does one that wins each race and drips in between.

**Test.** `a_source_that_drips_true_parts_does_not_set_the_pace` and `distant_sources_race_only_once_a_second`.

**Cost.** Where all sources are far away, each of the others is asked for one part a second.

**Found by.** Reading.
