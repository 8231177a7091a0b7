# A smaller lab, and tests that show what they reach

**Problem.** The lab had 18,170 lines without its tests, more than the protocol, and the aim was 15,000. We expected that many of the
adversary's tricks aimed at rules which had gone, and that the simulator and the devnet did much twice.

**Result.** It has 17,744. **The aim is missed,** and the last section says what would have to go.

## Each trick, against its rule

All figures are *simulated, scaled down*: one slot at `--grid 128` with `--confirm never`, on measured round trips, at 1a5bcf03, which is
the last commit that has every trick. 60% collude and 5% crash. *Columns* and *samples* are the p99 over all steady honest nodes, and
*committee* is the p99 of its verdicts, which is the slowest of 34 members. Times are in ms, on seed 501.

| Adversary | Columns | Samples | Committee | The rule that it aimed at | Now |
|---|---|---|---|---|---|
| `liar` | 2,013 | 2,788 | 2,700 | | |
| `turncoat` | 1,865 | 2,706 | 2,644 | | |
| `attack-page-burst`, a liar | 2,011 | 2,792 | 2,719 | Pages earned merit, and tripped a limit on incitement. Both are gone. | Deleted |
| `attack-page-burst-asks` | 2,058 | 2,918 | 2,719 | The same. Its requests live on in `attack-spent-samples`. | Deleted |
| `attack-page-burst-boycott` | 1,952 | 2,980 | 2,071 | The same. `attack-boycott` has 2,001, 3,112 and 2,685. | Deleted |
| `attack-hush`, and `echoes` | 2,018 | 2,794 | 2,734 | A relay dropped a piece that was echoed to it. Gone. | Deleted |
| `attack-sparse-incite`, and `incite_share` | 1,903 | 2,737 | 2,718 | A relay that was asked too often served only the front of its line. Gone. | Deleted |
| `late_yes`, to every poll | 1,856 | 2,707 | 2,060 | The first roll call's backoff. A late "yes" now only helps. | Deleted |
| `attack-feigned-congestion`, and `trick_slots` | 1,869 | 2,913 | 2,665 | The same, carried from slot to slot. This is the slot of the attack. | Deleted |
| `attack-builder-greetings`, a liar | 2,089 | 2,845 | 2,733 | The builder seeded only those who greeted it. Gone, and `flooded-builder` has the flood. | Deleted |
| `attack-builder-recall`, a liar | 2,024 | 2,782 | 2,723 | The same. | Deleted |
| `attack-last-page` | not run | | | A sync that ran on as a slot ended was taken for a hung disk. The scenario [passed even then](independent-attack.md), and a story guards the mend. | Deleted |
| `baits` | 1,866 | 2,695 | 2,705 | A member asked those who had served it for a row's cells. | **Kept**, see below |
| `attack-poll-storm` | 2,031 | **3,195** | 2,722 | A witness answers only so many polls. | Kept |
| `attack-drain` | **2,378** | 2,797 | 2,731 | A mate is lent only so much. | Kept |
| `attack-all-requests` | 1,873 | **3,836** | 2,656 | The quotas of samples. | Kept |
| `attack-favour`, `attack-feed` | 1,871, 1,425 | 2,695, 3,198 | 2,670, 2,275 | Repair by probing. | Kept while that rule is |
| `attack-herd`, `attack-incite` | 1,498, 1,811 | 2,388, 2,652 | 2,255, 2,690 | The named distributor and its secret order. | Kept while those are |

No attack on safety went, since each one's rule remains. Two keys that nothing set, `feeds_after` and `rack_queue_ms`, became constants.

**Wrong guess: baits were dead.** We deleted them, and took their 61 ms on one seed for noise. Three more seeds brought them back.

| Committee | Seed 502 | 503 | 504 |
|---|---|---|---|
| `turncoat` | 2,729 | 2,744 | 2,745 |
| with `baits` | **2,811** | **2,819** | **2,858** |
| `worst` | 2,731 | 2,739 | 2,806 |
| `worst` with baits in place of its drips, feeds and hoards | **2,802** | **2,835** | **2,880** |
| `turncoat` with `echoes` | 2,734 | 2,737 | 2,779 |
| `attack-hush` | 2,813 | 2,747 | 2,809 |
| `attack-sparse-incite` | 2,735 | 2,746 | 2,787 |
| `liar` | 2,735 | 2,740 | 2,733 |
| `attack-page-burst` | 2,743 | 2,739 | 2,739 |

Baited members have their samples about 100 ms sooner, and the slowest of them passes the roll call later. We did not find out why.
`hush` is slower than its echoes explain. It also gave no bribes, so its own columns came late and it said "not yet" for longer. That is
[false denial by accident](the-worst-mix.md), and not something that a colluder may do in a hostile scenario.

## What was written twice

| Merged | Lines saved |
|---|---|
| The tricks above | 230 |
| Each key's default, which now stands beside the key (`smart-default`) | 138 |
| Rounds of audits, the auditors, a recorder's setup and the queue by due time, of the simulator and the devnet | 37 |
| A devnet's options and its members' copy of them; the summary and its totals | 54 |

Twenty scenarios at grid 32 kept their trace hashes, summaries and `nodes.csv` through each step. **We had expected a thousand lines from
the third row.** But the links, faults, population, adversary, records and checks were shared already. What is left of each is what
differs: virtual time in one, and processes, signals and sockets in the other. `check`, `breakdown` and `report` likewise work each figure out once.

Reading both against [their description](../scenarios/README.md) found three gaps, which are mended. A devnet left its readers' datagrams out of
`packets_by_slot`. Storms and a boycott's boast ignored `target = "committee"`. Squatters ignored both `target` and `slots`. One scenario with
every required behaviour, builder, flood and fault then passed the same checks in both (60 nodes, seven slots, *simulated* and *real*).

## What is left

| Part | Lines |
|---|---|
| The adversary | 4,055 |
| The devnet | 3,186 |
| The simulator | 2,219 |
| Scenarios, the population and the world | 2,592 |
| Records, checks and probes | 3,498 |
| The report and the breakdown | 997 |
| Links, participants, `swarm`, `search` and the rest | 1,197 |

2,700 more lines are a whole feature: nearly all of the devnet, or the report together with every attack on safety. Making the devnet a
crate of its own would bring the figure under 15,000 and remove nothing, so we did not.

## Coverage marks

23 rare branches of `protocol`, `verdict`, `store` and `node` have a mark (`cov-mark`), which the test for that branch names. Placing them
showed three branches that no small test was written for, each of which now has one:

- **A builder's queue that overflows.** Its test filled the queue from one gateway, which is refused long before that.
- **A greeting that must not replace a waiting echo.** Its story is now stopped by an earlier rule, that a hello must have been sent here.
- **A verdict log that is damaged while it is open.**

One test had a copy of the code: the gateways' overload tests had their own loop in place of `Gateway::put`. They now run whole gateways,
with the same loads and limits. The other stand-ins, such as the stories' disk and the histories' link, replace what is around the code under test.

## The time of CI

Of 1,793 s on 32 cores (*real*), `cargo test` took 831, because it runs its programs in series. For 369 s of that, two tests of the store had
one core each and the rest idled. `./test` now runs the suites that only compute side by side, and installs its tools during the builds.

| Option | |
|---|---|
| `cargo-nextest` | Not tried. It is one more tool to build on a fresh machine, which takes minutes. |
| The simulations beside the real nodes, which mostly wait | Not tried. They fill every core, and a real node that is kept waiting misses its deadline. |
| **A `cargo test` for each suite, in a stage of their own** | The suites with real sockets join the last stage, and every stage obeys `JOBS`. |
