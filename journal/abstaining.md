# A node that cannot know abstains

**Problem.** An independent check ran the operator's path by the documents, and found two faults with one cause.

- Members that restarted 0.2 to 3.1 s into a slot voted "unavailable" on the next one, 14 times of 14, although it was healthy. Discovery is
  idle while a slot is being decided, the next slot is announced the moment that ends, and a roll call counts only on the peers known by
  then. [The check before it](independent-check.md) had seen the same in two members, and we had left it open as "safe".
- In a rolling restart that waited for `/health`, 3 or 4 of 24 members missed every slot. Health said 200 in a slot that the
  [restart guard](deciding-once.md) kept the node from deciding.

Health was a guess, made in the HTTP layer, at what the machine would do. The machine itself never asked whether it could know.

## One test

`Readiness` is the few facts that a node has when a slot is announced: its version, whether the guard admits it, and how many of its
validators are in the view. `Readiness::abstention` is the test. The live slot applies it to its vote, and the process applies it to the same
value for `/health`, the log and the metrics. Between a deadline and the next announcement it is applied to the view as it is.

Whether a view is wide enough was first a share of its own, 65%: more than could be colluding or down. That is necessary, and not enough.
Asking the rules themselves (`larkspur_verdict::reach`) showed that a first ground needs 72% of 10,000 validators, 70% of 1,000 and 81% of 256
(*derived*, when this was written). In between, a node would have said 200 and then voted "unavailable". The test now asks the rules, leaves out
silence if the node ignores it or is unsure of its address, and tells the operator which grounds remain.

The machine keeps only the facts, and runs the test only when it has to give up. So a simulated node pays nothing for it in a good slot.

## What a thin view leads to

Promise 2 says that every honest member records a verdict by the deadline, and the lab checks that in every run. A thin view is not always the
node's own fault: in `attack-poisoned-view` it is the adversary's doing, and it lasts.

| Option | Verdict |
|---|---|
| Let discovery run during a slot | The check tried it, and it did not mend the fault. It would also spend the link when the deadline needs it. |
| Count peers that are found after the announcement | Colluders would then know the assignment when they choose whom to introduce. |
| Record no verdict while the view is thin | It mends the restarts, and breaks promise 2 for any node whose view an adversary can thin. It also throws away an "available" that the node might still reach. |
| Record none only in the first 12 s of a run, which is the lab's time to become steady | It fits the protocol to the lab. The two members of the earlier check had been up for 14 s. |
| **Try as usual. If it must give up, record that the view was the reason, and cast no vote.** | Chosen. |

Promise 2 stays whole, with no timer and no exception. The chain reads a missing vote as "unavailable" anyway, so nothing changes in what it
accepts. What changes is that no signed vote blames the builder for the voter's own state, and that the record says why. Evidence that the
node has itself, such as two headers or a bad column, is voted whatever its view.

We weighed the rejected options by argument, and did not build them.

## Results

*Real*, on one machine, with a 16x16 grid.

| Case | At f4c723d | Now |
|---|---|---|
| `restart_within_a_slot`: 16 of 256 nodes restart 0.2 to 3.1 s into a slot | all 3 members among them vote "unavailable" on the next | none does; 5 nodes abstain, and log it beforehand |
| `rolling_restart`: 5 of 24 nodes, each when the last says 200 | all 5 miss the same slot | 1 in each slot |

That case was wrong at first: one of its runs passed the vote's check on the old code. On loopback, discovery takes so little time that it can
overtake the announcement. It now pauses the restarted nodes until the announcement is waiting for them. And since a member may hold a small blob
in any view, members there often say "available" after all. So `thin_view` shows their abstention, in a slot in which nothing is sent.

**The price** is that a restart takes until the next announcement to become ready: up to 12 s, and 24 s if that finds the view still thin.
One node at a time is now one in each slot, so a large fleet restarts in batches.

## Of the same check

| Fault | Cause | Now |
|---|---|---|
| "Beyond repair" for a slot that had no blob | After a restart, every earlier slot was presumed to have had one until a decision said otherwise. | It is still looked for. It counts as lost only if a header or a decision shows a blob. |
| A restart was fatal once a smaller set had been named | The link was held against the newest set. | It is held against the first set that the member must serve. |
| A hang if the HTTP port was taken | Dropping the tokio runtime waited for a task that waited for a machine that never ran. It was a race: the fourth start hung. | The machine's inbox is dropped first. |
| One peer could push out early samples | They shared 300 places. | Each request has one place for its answer. |
| A validator that also builds panicked, and lost its address in every view | A view has one address for each number, and the builder's replaced the node's. | See below. |

Leaving the builder out of the view was not enough. Its discovery challenges every validator from its own address, before any slot has named
that address, and each peer would then have moved the number there. So such a builder never claims its number's place in a view, and what is
meant for it goes to the address that the chain gives. Refusing such a slot would have been shorter, but the specification allows one.
