# Crates that show the design, and one table of timers

## The problem

`protocol` had 15,400 lines and 27 parts at its top level, 19 of them loose files. The wire format lay among them, so the
test vectors were built against a node's logic. Nearly every file imported through `lib.rs`, so no file showed what it
rested on. A live slot had twelve `wake_at`s, each of which its owner had to remember to ask. And the kinds of message were
listed by hand in three places where the compiler could not check them: the decoder, `Spread::takes`, and the node's list
for the archive. A kind that was left out was dropped at run time.

Nothing here was meant to change behaviour. After each step that touched code, eight scenarios (`calm`, `hostile-worst`,
`deny-some`, `withhold`, `attack-equivocation`, `one-holder`, `rough` and `reads`; simulated, grid 32, two slots) gave
the `trace_hash` that they had before the first.

## What is in `wire`

| Option | For | Against |
|---|---|---|
| Only the datagrams, and the keys and header that they name | The smallest crate, about 1,500 lines. | The vectors also cover the assignment, the committee and votes, and would still need `protocol`. |
| **All that two implementations must agree on** | The rule is easy to apply, and matches `spec/`. The vectors no longer import `protocol`. | About 2,750 lines, and "wire" stretches to the chain's slots. |

The order is `grid`, `verdict`, `wire`, `protocol`. The plan had `wire` before `verdict`, which would have meant moving
`Question`, `Ground` and the deadline out of it. But `verdict` is what gets audited, and it now needs no other crate of
ours. That is worth more than the order, and `wire` takes only a few names from it.

`protocol` does not re-export `wire`. That would have spared the other crates a change to their imports, and hidden the new
boundary just as `lib.rs` hid the old ones. Its top level now has nine folders, each of which uses only those before it.

Two things are not where one might look. The check of an operator's link (`capacity.rs`, 160 lines) went to the `node`
crate, because no machine calls it and it speaks of the configuration file. That lowers the protocol's count of lines without
removing any. The development chain stayed in `wire`, because the protocol's own tests need it, and `devchain` depends
on `node`, sockets and all.

## The circles

| Circle | Opened by |
|---|---|
| the capacity check, the roll call and the node's settings; the archive and the live slot | the roll call's premises now come from `Network` |
| a slot's context and `decide/` | the quotas moved up beside the context |
| the chain interface's routes and their session | a file for the session |
| a node's state and its confirmations | resuming one after a restart moved to `operator/` |

What remains is one type whose methods lie in several files of its own folder, such as `Endpoint` and `Archive`.

## The timers

As in `quinn-proto`, there is one enum and one array of deadlines. The question was how a part reaches the array.

| Option | Outcome |
|---|---|
| Pass `&mut Timers` down | Not built. It adds an argument to some twenty functions that already take the slot's context. |
| Keep it in `Env`, by slot | Not built. `Role::wake_at` has no `Env`, and every datagram would cost a look-up. |
| **Cells in the slot's context** | Most parts already have that. The price is that a shared reference can change a timer. |

Twelve `wake_at`s became one, and the slot no longer caches the earliest deadline, so there is no cache to forget to
refresh. We hoped for less code and did not get it: the parts lost 18 lines, and the table has about 90, half of them the
list of what a slot waits for. A timer must now be stopped when its part ends, where a dropped part used to take its timer
with it. Forgetting that costs one idle wake-up, whereas forgetting to ask a `wake_at` cost a missed deadline.

Only three of the sixteen timers have a handler of their own: `Greet`, `Repair` and `Distribute`. `Ballot` moves only the ballot. The others run `LiveSlot::advance`, which takes every step that has become
possible, so a part still compares the clock with its own deadline. For giving up that is what we want: a node that wakes
from a pause must notice before it reads its queue.

The archive, the reader and the builder keep their `wake_at`s. Their timers belong to transfers that come and go, and
have no fixed names.

## A new message

A kind's byte is its variant's discriminant, and the decoder matches on an enum that is derived from those. One match in
`LiveSlot::receive` names every kind. Adding a variant now stops the build at four matches in `wire`, then at that one, and
then in the vectors. A macro that generates both directions of the codec from one table would save perhaps 80 lines. We did
not write it: the decoder reads strangers' bytes, and should be plain to read.

## A trial by a newcomer

An independent check began at the README, followed one cell to a verdict, and then added a pair of messages: "which slot did you
last decide?" and its answer. With its story that took about 45 lines in nine files, and two more files were generated. The messages were then thrown
away. After a change to `wire`, the tests took 60 to 95 s to build on ten cores, and `./test quick` another 138 s on three (real, on a busy
machine). Two suites take about 100 s of that.

| What slowed it down | Mend |
|---|---|
| The compiler points at `LiveSlot::receive`, which gets only messages that name a live slot. The question names none, and the answer mostly an old one. Both would fall through to the archive, and be dropped at run time. | `CONTRIBUTING.md` and the tour now begin at `Node::receive`, and name the two matches that have a catch-all. |
| The first `./test quick` failed on two generated files: the vectors, and the page that bundles the TypeScript client. | Both commands are among the steps. |
| Comments spoke of polling witnesses, who had since come to take subscriptions. "Lease", "lot" and "slack" were not among the words. | Rewritten, and added. |
| "Hold", "reach", "quota" and "timetable" each meant two things on the cell's path. | `receive_ask`, `on_milestone`, `tasks_max` and `Departures`. |
| `tuning` re-exported four of its files by glob. | Every import names its subject. |

So the claim above holds only for messages of a live slot. We left the archive's catch-all: a second list of all kinds would stop the
build there too, but it could not tell that a kind belongs to neither half of a node. A story finds that at once.

## The size

Moving code removes none. These steps together left `protocol`, `wire` and `verdict` about as long as they were: imports by
owner, two new module headers and the table of timers cost what the lists and the wrappers had. No public item lacked a caller.
A search for repeated runs of six lines found none that was more than a signature, or the
accessors that a piece and a page share. What makes the protocol smaller is deleting rules, which has entries of its own.

## `node`, split by job

`crates/node` had grown to 27,038 lines with eight jobs. It is now ten crates, of which `node` itself has 6,600 lines.

- Two crates were not planned. `text` exists because `rollup` and `http` both write JSON, and neither should need the other.
  `sizing` has the formulas for links, which the lab, the builder and the doctor share.
- `Payload::hash` left the rollup formats for `builder`. It was their only use of Tokio, and `vectors` now builds without it.
- `Snapshot` had 39 fields. The announced slots (`Schedule`) and the copy of the verdict log (`LogCopy`) became types of their
  own. They stay under one lock, because a verdict is told only if its slot's randomness matches the schedule's.
- The gateway's histories moved to `tests/`, but are still compiled into the crate by `#[path]`. As an ordinary suite they would
  have made the index, the catalogue and the records public.
- Two things were `cfg(test)` across what are now crates: wake-ups in a fixed order, and a feigned suspension. They are the
  runtime's `testing` feature.
