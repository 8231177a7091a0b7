# gateway-88: a source that drips true bytes sets the pace of a sync

**Showed.** By reading: the source that last delivered was asked first, and the next only after a second. One that took 0.9 s for each true part would hold 100 fetches to 90 s, beside a source that takes 1 ms (derived).

**A first fix.** After a fetch of 50 ms or more, the next asked all sources at once, and the quickest was then preferred. A source that won each race and dripped in between still set the pace.

**Fix.** Sources are asked in the order of the longest time that each has cost lately. That halves in 20 s, and no quick answer lowers it. There are no races. Those 100 fetches take 1.0 s (simulated).

**Test.** `a_source_that_drips_true_parts_does_not_set_the_pace`, `quick_answers_between_drips_earn_nothing` and `the_slower_of_two_distant_sources_is_seldom_asked`.

**Cost.** A source that is silent or drips is tried again now and then, which delays the fetches of that moment by up to a second. Beside a source that takes 100 ms, that happens about once a minute (derived).

**Found by.** Reading.
