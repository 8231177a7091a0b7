# One scheduler for the tests, and where their time goes

**Problem.** `.ci/run` took 50 to 67 minutes on 32 cores, so it was seldom run to its end before a commit landed. The aim is 25 minutes, which is
800 core-minutes. Meanwhile its work grew: every scenario must now run on default settings and with `--silence trust --down-mbit 50`.

The old script had three stages in series, and four pools inside them that knew nothing of each other. Its real-time stage began when all computing had
ended, and used an eighth of a core for each case. Six cases then ran one after the other for 11 minutes, with nothing beside them.

## The budget

These are minutes of CPU on a 32-core virtual machine whose load was 50 to 300, so they are on the high side. *Real* figures are of whole steps, and *derived*
ones are scaled from a sample.

| Work | Core-minutes | How it is known |
|---|---|---|
| Scenarios under trust | 190 | Real for 58 files, with a mean of 85 s. Derived for the rest, from their nodes and slots. `few-1000` is 32. |
| Scenarios on default settings | 260 | Derived: 1.4 times the above, which is the worst of four files (0.7 to 1.4). One slot of `few-300` took 395 s and 16.5 GB, and `few-1000` is taken to be 60. |
| Rust suites that compute | 150 | Real for the small ones. The gateway's histories are 23 (real), the simulator's suite over 30, the protocol's stories over 20, and `attacks.rs` about 50 (derived). |
| Three million histories of the verdict | 57 | Derived from 6,000. |
| Mutants | 45 | Derived from 65 of 583. |
| Builds | 56 | Real: 29 for the suites, 22 for the release and 5 for the example chain. |
| Lints, fuzz seeds, NEON, custody's histories, known bugs | 45 | Real, but for the last two. |
| Real-time tests | 57 | Real. They wait for 215 minutes in all, and hold about 165 core-minutes of reserved cores. |
| **All** | **about 860** | |

That is 27 minutes with no core ever idle. A model of the scheduler with these costs gives 31, of which 3.4 are reserved cores that wait. So the
length is set by the sum of the computing, and by no chain of steps. **The 25 minutes are not reached by these figures.** `./test` ends with the table that replaces them.

The first whole run shared the machine with other simulations, so only its CPU times count (real). They were higher than these for `attacks.rs`, the simulator's suite,
the protocol's stories and the small networks under trust. `tests/runner/costs.tsv` has them.

## What was changed

| Change | Gain |
|---|---|
| One queue of about 520 steps, longest first, with real-time tests beside the computing | The whole real-time stage: over 11 minutes for the lone cases, and about 7 for the others (derived). |
| `attacks.rs` no longer plays 38 files that the runner plays on the same grid | About 27 core-minutes (derived). The runner gives those files the build with debug assertions, which costs 10 of them back. |
| Fuzz seeds optimise only coding and hashing | 18 core-minutes to 7 (real). |
| A window counts its recent pings by binary search | 22% of the verdict's histories (real, on 6,000), or 16 core-minutes. |
| Three slow rules meet only the mutants that the other 101 miss | Four fifths of a mutant's test time (real), or about 20 core-minutes. |
| Rust suites and their known bugs run from one build, without Cargo | 35 calls of Cargo. Custody's histories no longer compile the store again with other features. |
| Outside tools are kept for each user | The building of `cargo-deny` and `cargo-mutants` in every clone. |

The real-time lanes have cores to themselves: 8 for up to 32 tests, and 6 for one lone case. There is slack in that. Each of the six lone cases passed on 6 cores that
compilers were using too, and the others passed 24 at a time at a load of 50 to 300.

## What lost

- **Every scenario with debug assertions.** That build took 33 s where the release took 26 s, which would add 120 core-minutes.
- **The allocator's settings.** A quarter of `few-64` is the kernel clearing pages. Keeping freed memory changed nothing (78 s to 75 s), and small pages were no faster.
- **A hot spot in the simulator.** There is none. The datagrams' MACs are a fifth of a run, and nothing else is over 5%. A stand-in for them would no longer test the real code.
- **Computing on the reserved cores at idle priority.** It could gain 3 minutes. It was not tried, because a real-time test would then share caches and kernel locks with it.
- **Reusing a pass while a binary's hash is unchanged.** A run of CI should show that the tests pass, and not that they once did.
- **More blocks of ports.** 32 cases and one of 256 nodes take about 100 of the 178.

## With a cheaper simulator

These are two whole runs on 32 cores (real), before and after [the simulator's changes](simulator-cost.md). The protocol changed between them too.
**The 25 minutes are still missed.**

| | Before | At ae9cecda |
|---|---|---|
| Steps; minutes | 528; 37.3 | 571; **34.4** |
| Core-minutes in all | 1,006 | 856 |
| Scenarios, which are 226 and 248 | 510 | 359 |
| Rust suites that compute | 245 | 220 |
| Programs that compute, of which the mutants are 38 and 61 | 128 | 152 |
| `few-1000` on default settings, in seconds of CPU and of the clock | 3,410; 1,413 | 1,334; 174 |
| The last scenario on default settings ends at minute | 37 | 21 |

Scenarios on default settings now go first, and a simulation with several threads has a higher priority, because each window waits for its slowest thread.
They began only at minute 8: the verdict's histories and mutants need no build, and had taken the lane. Link-time optimisation gained those histories 4%.

The reserved cores leave about 615 core-minutes for computing in 25 minutes (derived), and it takes 794. No order of the steps can close that gap.

## A test in virtual time that still failed at random

A whole run on 8020693f passed 527 of 528 steps. The other was `a_claim_of_nearly_everything_is_not_passed_for_ever_by_smaller_ones`,
which had passed in the run before. Alone it failed 90 of 400 times. The first guess, the order of a `HashMap`, was wrong: ranks are unique.
Beside eight parties, the large claim waits for the present round and two more, which is exactly the test's 15 s. `tokio::select!` polls
its branches in a random order, and so decided both who came first and whether the grant or the timeout won the last instant.
The test is now `biased`, with the same limit and twelve moments of arrival, and passed 400 of 400. The other unit suites of the crates
with I/O were then run 14 to 100 times each on a busy machine, without their histories, and none failed.

## A process's number is not its identity

On f3242385, `nodes_that_lose_power_as_they_vote_never_change_their_verdicts` found one of its devnet's numbers still in use after the end.
The supervisor waits for every member, so the number was almost surely another process's. A whole run starts about 1,700 processes and threads
a second, and 32,768 numbers then come round in 20 s. The tests now know their own processes by the working folder.

## Profiles of the costliest suites

A whole run of 600 steps took 34.5 minutes and 845 core-minutes (real). **The 25 minutes are still missed.** Two scenarios with no recorded cost ran alone for its last 83 s.
`costs.tsv` now has that run's times for the scenarios and the Rust suites that compute. What that gains was not measured.

Each profile is of the first 12 s of a suite, in the test build on a busy machine, so it shows only the first few tests.

| Suite | Core-minutes of the whole suite | Largest shares |
|---|---|---|
| `lab/attacks` | 89 | The kernel clearing pages 9%, copying 4% |
| `lab/simulator` | 52 | BLAKE3 10%, clearing pages 6% |
| The verdict's histories | 56 | No function over 8%; hash tables about 12%, the allocator 8% |
| `protocol/stories` | 38 | SHA-256 about 30%, `draw_committee` itself 6% |
| The gateway's histories | 34 | No function over 5% |

Only the stories show a hot spot. They may draw the same committee many times. That was not looked into, and none of these suites was changed.
The six harnesses still have a virtual network each: merging them was not attempted.

## Filling the idle cores, and cheaper mutants

A run of 33.7 minutes has 1,078 core-minutes, of which 845 were used (real). About 85 are idle in the real-time lane and 60 in that of the lone tests (derived).
The rest is lost when two wide steps hold the computing lane, and one of them is down to its last threads. **The 25 minutes are still missed.**

The schedule's figures come from a replay of the scheduler against `costs.tsv` (derived). That gives 32.1 minutes for the run that took 33.7.

| Change | Gain |
|---|---|
| Up to nine short scenarios run under `SCHED_IDLE`, on the computing and the real-time cores. Wide steps go before narrow ones. | With the mutants' gain, 32.1 minutes to 29.5 (derived). |
| A mutant meets the tests of its own file first. The bounds and a fourth slow rule meet only those that are missed. The crate has a workspace to itself, and only three dependencies are optimised. | 61 core-minutes to 31 (real, on busy machines). Of 857 mutants 776 are caught at once, 5 in the second pass, and 76 do not compile. |
| The stories work a slot's context out without drawing its committee. | SHA-256, which had 30% of an earlier profile, is out of four short ones. But the whole suite then took 56 core-minutes on a busy machine, against 38 recorded, so no gain is shown. |

| Trial | Result |
|---|---|
| Fillers on the lone tests' cores too | 1.7 minutes more (derived). Not taken: Linux spreads a burst of 256 processes later over cores that are not idle. That is reasoned, and not measured. |
| Fewer threads for a simulation | One, two and four take the same CPU time (11.5, 10.3 and 10.9 s), so nothing is lost in spinning. |
| Tuning glibc's allocator for the verdict's and the gateway's histories, and `target-cpu=native` for the former | Nothing beyond the noise of 15%. |
| `cargo mutants --copy-target` | The copies get new times, and so are built again. |
| Stopping a mutant's tests at the first failure | `--fail-fast` needs a nightly compiler. |

The stories' slowest tests are in `before_the_lease`, which polls every denier in every millisecond. One of them took over seven minutes of CPU.
Polling a denier only after an input or when it is due is the next thing to try. `./test quick` was not timed.
