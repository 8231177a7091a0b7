# Testing the verdict: exact sums, seeded histories and mutants

Every break of the verdict so far came from an assumption, and was found by hand after the rules had shipped. An error of 1e-9 cannot
be sampled, and a simulated slot at full scale takes minutes. The `verdict` crate has no I/O, so one listener's slot can be played in
under a millisecond. All figures here are from that model of one listener, and not from the simulator or a real network.

| What could be wrong | What looks for it | Cost |
|---|---|---|
| the arithmetic | `crates/verdict/tests/bounds.rs`: exact sums and random trials, at 11 sizes from 256 to 20,000 and 5 views | seconds |
| a rule is missing, or does nothing | `crates/verdict/tests/rules`, held to account by `tests/verdict-mutants` | 13 minutes of one core |
| the reasoning | `crates/verdict/tests/histories`, a million in `tests/verdict-histories` | 12 minutes of one core |

## The arithmetic held

The sums share no code with the bounds. A count's threshold is the exact one, but for 3% in the chance. The fewest deniers are exact.
The limit on a window's noes holds for every split of the deniers between "not yet" and a rival header, and Chernoff's bound gives
away less than a quarter of it and 8 noes.

## The histories

A history draws a class, a size, a share of colluders, a view, a wrong clock or a late announcement at the listener and at its
witnesses, a share of deniers with a rival header, flooded witnesses, and one of five ways for colluders to time their answers. Its
link has loss, jitter and up to four troubles: stalls, cuts, junk, queues and detours, in either direction or both. Many values are drawn at
their extremes two times in three, and troubles tend to begin where polling does or where another ends. If the blob is published, over
half of the same worlds pass on silence, so the withheld ones do not fail merely because their links are hopeless.

### The first break: a stall, far from everybody

Ten of the first 20,000 histories passed. The uplink stalled as polling began, and lost nothing. When it resumed, colluders next door
answered the stalled polls at once. That showed that the polls had left, and they then counted as if they had left when they were sent.
If every honest witness was far away, no answer could be back before the window passed. An independent check had tried the same stall
and found nothing, because its nearest honest peer was 40 ms away.

| Mend | Wrong passes | Honest slots with 60% silent |
|---|---|---|
| Count a poll only a round trip after its first answer | 2 of 200,000 | at 256 validators, a far node or a thin view never passes |
| That, and only if the link worked at both ends | 0 of 400,000 | as above, and other nodes fail under regular bursts of junk |
| The worse of "when sent" and "when first answered" | 1 of 400,000 | other nodes fail under regular bursts |
| **A second sum, which leaves out the best round trip of polls** (58a2af2) | 0 of 1,000,000 | the first window passes 100 ms later, or 200 ms for a far node |

### The second break: a million was not enough

The first mend passed its million, and we took it to be done. But the histories that the weaker mends had let through all lay in one
corner, which few draws reach: only polls can find the deniers, all honest peers are equally far, and troubles crowd the first second
of polling. A search of that corner alone passed 109 of 2,000,000. Nearly all had a cut or junk that took the first answers, beside a
stall that held up the next. Each of the two sums was then too high, for a different reason.

| Mend | Wrong passes in that search | Honest slots with 60% silent |
|---|---|---|
| Both sums by when a poll was first answered | 1 of 400,000 | a few other nodes fail in a thin view, or after three bursts |
| Count only polls that an unbroken round trip follows | 0 of 400,000 | three bursts stop all other nodes, and small networks often fail |
| One sum by first answers, for a round trip that may grow at any moment | 2 of 800,000 | as the next |
| That sum, for the worse of "when sent" and "when first answered" | 0 of 1,000,000, then 1 of a second million | members as before; others 70 ms later in a 70% view, and 110 ms after three bursts |
| **That sum, with each poll at the worse of the two dates** | 0 of 2,000,000 | the same tests pass |

The fourth still passed a cut that was followed by both a stall and a detour, because it took the worse date for all polls together. The last
takes it for each, and is the one in the crate. Every sum over a few likely delays is still short of letting each answer take any time up to
400 ms. The second row allows for that, and starts again after each break. So assumption 4 in `limit.rs` now says that round trips change once at most,
and the aimed histories are part of `tests/verdict-histories`.

### Planted bugs

Each is planted in the node around the crate, and a test requires that each is found. These are of 20,000 histories.

| Bug | Passes |
|---|---|
| Members vouch on silence | 6,040 |
| A witness's second "not yet" is discarded | 2,713 |
| Holders of a rival header keep quiet | 1,929 |
| The view is taken to be full | 1,328 |
| Flooded witnesses keep quiet | 962 |
| Unchecked headers are not awaited | 514 |
| The listener goes by its clock alone | 326 |
| A full downlink goes unnoticed | 268 |
| Nonces can be guessed | 141 |
| Witnesses go by their clocks alone | 17 |
| **A "not yet" within 0.9 windows of the last is discarded,** much as in the old roll call | 10 |

The old discarding is the hardest to find. We expected a plain stall to show it, as it did in the old roll call, and on its own it did not, probably because no
window passes for a round trip after a stall, and by then witnesses speak again. A queue that drains shows it in 98 of 100.

The histories leave out what lies outside the crate: a clock that steps, an address that changes, and the gauge that sees a full link.
The stories in `crates/protocol/tests` have those.

## The mutants

`cargo-mutants` makes about 450 mutants, of which 50 do not compile. None survives, and none has to be excused as equivalent. Only the
small tests run against them, unoptimised, so that each rule needs a test of its own and each mutant takes under two seconds.

- Five survived at first. Three only made a bound or an estimate slightly more careful, one needed a budget that is spent exactly, and
  one showed that the test of the worst round trip passed by another rule. None was a line that does nothing.
- Six hung a test. Two made a count endless, and the tests now give up. Four broke invariants that nothing asserted: that no more
  validators are up than there are, and that a window fails if every denier spoke. Both are asserted now.
- A tally folds everything into one number, which made for tests that could not say which rule they were about. `Window::exposure`
  lets them see the milliseconds and the polls.
