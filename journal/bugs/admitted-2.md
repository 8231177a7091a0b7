# admitted-2: delay or loss that spares colluders can fool a member

**Showed.** When the words of honest peers alone begin to take 300 ms longer, 100 of 100 members pass a withheld blob (a model of one member among 10,000).

**Cause.** For 300 ms of a window of 400 the member hears only colluders, whose pongs show a working link. Trains measure only what colluders suffer too. An unnoticed move is the same for one round trip, until the first `Astray` comes.

**Open.** For that time the member is in the position of verdict-11, so only a longer window helps, and it costs as much time as it bears. The committee's p99 in `hostile-worst` is about 3,320 ms (simulated, full scale), and members give up at 3,550. A window that was 230 ms longer would use all of that to bear 80 ms more within the bound, and would make nodes outside the committee late, whose median is 3,540 ms (derived). Listening longer only when there is time gains nothing, because the attacker chooses the moment. No such window was built.

**Test.** `a_detour_that_spares_colluders_fools_nobody`, which is marked.

**Found by.** The project's own records.
