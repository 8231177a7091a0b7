# Testing the verdict: exact sums, seeded histories and mutants

Every break of the verdict so far came from an assumption, and was found by hand after the rules had shipped. An error of 1e-9 cannot
be sampled, and a simulated slot at full scale takes minutes. The `verdict` crate has no I/O, so one listener's slot can be played in
under a millisecond. All figures here are from that model of one listener, and not from the simulator or a real network.

| What could be wrong | What looks for it | Cost |
|---|---|---|
| the arithmetic | `crates/verdict/tests/bounds.rs`: exact sums and random trials, at 11 sizes from 256 to 20,000 and 5 views | seconds |
| a rule is missing, or does nothing | `crates/verdict/tests/rules`, held to account by `tests/verdict-mutants` | 4 minutes of 8 jobs |
| the reasoning | `crates/verdict/tests/histories`, a million in `tests/verdict-histories` | 24 minutes of one core, with a million aimed ones |

## The arithmetic held

The sums share no code with the bounds. A count's threshold is the exact one, but for 3% in the chance. The fewest deniers are exact.
The limit on a window's noes takes each denier to be subscribed to independently. The check draws the subscriptions without replacement,
as the code does, and allows any choice of bands and of batches. The limit holds, and gives away less than a quarter and 8 noes.

## The histories

A history draws a class, a size, a share of colluders, a view, a schedule of subscriptions and pings, and one of six ways for colluders
to time their pongs, one of which picks the batches. The listener and its witnesses may have a wrong clock, a late announcement, or a chain
that goes by the wrong clock. Each denier is a real `Witness`, which may be flooded for any time and get a rival header at any moment. The
link has loss, jitter and up to four troubles: stalls, cuts, junk, queues and detours, in either direction or both. Many values are drawn at
their extremes two times in three, and troubles tend to begin with the subscriptions, at the end of a lease, at the rival's coming, or where
another ends. If the blob is published, 51% of the same worlds pass on silence, so the withheld ones do not fail merely because their links
are hopeless. The aimed histories crowd their troubles around one such moment, in a small network.

Two schedules in three follow a real node's: its delays, its first 12 batches and the wait for the rest, and 16 pings behind each. The
third sends everything at once, with no delay. Half of either kind then get a pace of their own, with leases that begin at any time up to 3.2 s,
and pings that may begin long before them. Troubles and floods also fall in the time between subscribing and the leases.

The first two breaks are of the window that drew its noes with polls, which subscriptions have replaced. The last two are of subscriptions.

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
takes it for each, and was the one that we kept. Every sum over a few likely delays is still short of letting each answer take any time up to
400 ms. The second row allows for that, and starts again after each break. An independent check then broke it with a rival header that
comes in mid-slot. A subscribed witness speaks whatever it holds, so none of these sums is needed now.

### The third break: a longer path after an outage

With subscriptions, 22 of the first million passed. A cut or junk blanked most of a window, and a delay that grew by 70 to 110 ms emptied
the rest. Colluders' pongs showed that rest to work. The limit took 65% of the working time to be heard, as if unseen loss shrank with
it, and thousands of subscriptions give a limit even to 65 ms. The plain case is a route that changes after an outage: 500 ms of outage
and 120 ms of detour fooled 100 members of 100.

A delay that grows hides a fixed time, so the limit now subtracts 35% of the whole window from the working time. That is no new rule. A
member at full size is allowed 309 noes in a window that wholly works, as before, and 135 instead of 193 in one that works for 70%.
The drawn worlds that pass a published blob fell from 529 to 518 of 1,000.

### The fourth break: a ping that outlives its batch

The first million then held, and one of the second million aimed histories passed. Any ping within 20 ms of a batch showed that the batch
had left. Short cuts of the uplink took the batches, and steady pings just after them came through. A queue that drops bursts would do
the same. Three cuts of 5 ms fooled 100 members of 100 at 256 validators. Now only the pings in a batch's own burst vouch for it.
After that none passed of 3,500,000 histories, nor of as many aimed ones.
Nor did any of a million of each, once overdue witnesses spoke to everybody.

### Delayed leases held, and a restart did not

Leases gained a delay, so that other nodes can subscribe up to 2.45 s ahead. None of a million histories passed with it, nor of a million aimed
ones. Two things carry that, and each has planted bugs. The delay is added to when a batch was seen to leave, since a stall puts off the
lease by as much. And a flooded witness speaks for 4 s: with only a lease, a flood during early subscribing is forgotten before the last windows.

A story then showed that a restarted listener could subscribe a second time. Its witnesses would ignore that, and it would count on leases
that had ended. It took a chain's client that does not list the slot, a clock 3 s behind, and a view from a `peers_file`, which counts as
settled at once. We had relied on a restarted node having no settled peers. Now a run ignores silence in a slot that starts less than 6 s after
it joined: 3 s for an earlier run that began early, and 3 s for its own clock. A node that hears a timely announcement joined 8 s ahead, and loses nothing.

### Twelve pings behind a batch are too few

If 60% keep silent and 5% are down, one batch in 175 has none of 12 pings answered. At 256 validators there are three batches, and
each is needed. Of 2,000 listeners, 15 to 25 failed a published blob with 12 pings, up to 3 with 16, and none with 20. A node sends 16.

### Outside the assumptions

These are members with a full view, among 60% colluders who lose nothing, as if they repeated their pongs. Every denier
has a rival header. Each cell has the worst step at which none of 100 was fooled, and then the next step.
`histories/margins.rs` prints them.

| What gets worse | Assumed | 256 validators | 10,000 validators |
|---|---|---|---|
| Loss each way | 19% | 40%; 4 at 45% | 30%; 65 at 35% |
| Loss of words alone | 35% | 60%; 1 at 65% | 50%; 14 at 55% |
| Loss of subscriptions alone | 35% | 70%; 1 at 75% | 50%; 3 at 55% |
| A sudden detour of honest peers' words | 140 ms | 250 ms; 12 at 300 | 200 ms; 98 at 250 |
| A detour of subscriptions, on round trips up to 150 ms | 250 ms | 700 ms; 2 at 800 | 600 ms; 20 at 700 |
| A downlink queue that grows within 400 ms | 140 ms | none up to 800 ms | 400 ms; 14 at 500 |
| Its clock and its chain are both behind | 3 s | 3.25 s; all at 3.5 | the same |
| Both are ahead | 3 s | none up to 11 s | the same |

The pings do not measure loss: one pong vouches for a whole batch, and colluders alone can fill the working time. So heavy loss does
not make a listener give up, but fools it. Without a rival header, witnesses whose columns are overdue speak to everybody. At 10,000
validators no loss of subscriptions then fools a member, and loss each way only from 55% on.

### Planted bugs

Each is planted in the node around the crate, and a test requires that each is found. These are of 20,000 histories.

| Bug | Passes |
|---|---|
| A witness's second "not yet" is discarded | 9,413 |
| Members vouch on silence | 6,004 |
| A witness speaks once | 5,588 |
| Holders of a rival header keep quiet | 2,923 |
| Flooded witnesses keep quiet | 1,689 |
| The view is taken to be full | 1,546 |
| Witnesses leave at the deadline | 1,384 |
| Witnesses ignore the delay, so their leases end too soon | 985 |
| Getting a rival header ends a witness's leases | 924 |
| A flood is forgotten after a window | 788 |
| The listener takes leases never to end | 682 |
| The listener ignores the delay | 633 |
| A full downlink goes unnoticed | 492 |
| The listener goes by its clock alone | 277 |
| **A "not yet" within 0.9 windows of the last is discarded,** much as in the old roll call | 264 |
| Witnesses go by their clocks alone | 174 |
| Nonces can be guessed | 84 |
| A flood is forgotten after a lease | 77 |
| A batch is taken to have left when it was sent | 15 |
| A batch counts once it has left, and not a round trip later | 13 |
| A delay is taken to run from when its batch was sent | 10 |
| A flood is forgotten after 3 s | 5 |

No bug is planted for the union over choices of batches. It guards a far tail that no number of histories would sample, so the exact
sums and a small test hold it.

The histories leave out what lies outside the crate: a restart, a clock that steps, an address that changes, and the gauge that sees a full link.
The stories in `crates/protocol/tests` have those.

## The mutants

`cargo-mutants` makes about 400 mutants, of which 47 do not compile. None survives, and none has to be excused as equivalent. Only the
small tests run against them, unoptimised, so that each rule needs a test of its own.

- Five survived at first, when the window had polls. Three only made a bound or an estimate slightly more careful, one needed a budget that is spent exactly, and
  one showed that the test of the worst round trip passed by another rule. None was a line that does nothing.
- Six hung a test. Two made a count endless, and the tests now give up. Four broke invariants that nothing asserted: that no more
  validators are up than there are, and that a window fails if every denier spoke. Both are asserted now.
- A tally folds everything into one number, which made for tests that could not say which rule they were about. `Window::exposure`
  lets them see the milliseconds and the subscriptions.
