# Every scenario at 0cca2d5f and at 64a3327b

**Result.** Of 59 scenarios that give a time, two are over 5% slower, and neither by a fault. The whole committee is on time in all of them, with both versions. Nobody was fooled in any of the 102 that ran.

Figures are **simulated, scaled down** to a grid of 64 where a scenario has over 2,000 nodes. Each is one slot of the scenario's own seed on the built-in world, cut at 4.1 s, so there is no audit. The old program was given that cut and no other change.
The new one ran on the old defaults, so **this does not compare today's defaults,** under which only members pass among 60% liars. Nor does it show attacks on the uplink that [a small grid hides](the-worst-mix.md#how-it-searches).

```sh
larkspur sim FILE --grid 64 --slots 1 --until 4.1s --silence trust --down-mbit 50
```

## The two that are slower

- **`few-64`: the simulator's disk now has a rate.** Each node writes the whole blob, and waits 249 ms for its sync where it waited 81. With `disk_mb_per_s = 100000` the new version takes 1,347 ms, for the old one's 1,343.
- **`crowded-liar`: chance.** Its p99 is the slowest of 17 members. On seeds 8801 to 8803 the old version took 2,333, 2,412 and 2,411 ms, and the new one 2,320, 2,396 and 2,421.

## The table

Another 43 give no time in either version, because their first slot has no good blob, or no member that the summary counts. They are in `scenarios/safety`, but for `attack-short-bursts`, `attack-short-floods`, `bad-chain` and `slow-disks`. Their later slots were not compared.

| Scenario | Committee p99, ms: old | New | Change, % | Honest nodes on time, %: old | New |
|---|---|---|---|---|---|
| `attack-all-requests` | 2,760 | 2,754 | −0.2 | 100.0 | 100.0 |
| `attack-band-bulk` | 2,753 | 2,720 | −1.2 | 100.0 | 100.0 |
| `attack-boycott` | 2,679 | 2,698 | +0.7 | 100.0 | 100.0 |
| `attack-busy-members` | 2,719 | 2,754 | +1.3 | 100.0 | 100.0 |
| `attack-crowded-samples` | 2,708 | 2,714 | +0.2 | 100.0 | 100.0 |
| `attack-drain` | 2,786 | 2,774 | −0.4 | 100.0 | 100.0 |
| `attack-drip` | 2,779 | 2,771 | −0.3 | 100.0 | 100.0 |
| `attack-drip-thin-view` | 2,773 | 2,778 | +0.2 | 98.4 | 98.6 |
| `attack-favour` | 2,778 | 2,815 | +1.3 | 99.8 | 99.8 |
| `attack-feed` | 2,277 | 2,267 | −0.4 | 100.0 | 100.0 |
| `attack-herd` | 2,310 | 2,300 | −0.4 | 100.0 | 100.0 |
| `attack-incite` | 2,795 | 2,763 | −1.1 | 100.0 | 100.0 |
| `attack-last-word` | 2,697 | 2,704 | +0.3 | 100.0 | 100.0 |
| `attack-members-forged` | 2,798 | 2,727 | −2.5 | 100.0 | 99.8 |
| `attack-poll-storm` | 2,781 | 2,744 | −1.3 | 100.0 | 100.0 |
| `attack-reader-squat` | 2,717 | 2,726 | +0.3 | 100.0 | 100.0 |
| `attack-spent-rows` | 2,297 | 2,223 | −3.2 | 100.0 | 100.0 |
| `attack-spent-samples` | 2,703 | 2,767 | +2.4 | 100.0 | 100.0 |
| `calm` | 1,009 | 995 | −1.4 | 100.0 | 100.0 |
| `churn-liar` | 2,764 | 2,745 | −0.7 | 100.0 | 100.0 |
| `churn-victims` | 1,016 | 999 | −1.7 | 100.0 | 100.0 |
| `confirmed` | 2,577 | 2,574 | −0.1 | 100.0 | 100.0 |
| `crowded-calm` | 1,114 | 1,105 | −0.8 | 100.0 | 100.0 |
| `crowded-liar` | 2,278 | 2,406 | **+5.6** | 99.5 | 99.5 |
| `deny-few` | 1,998 | 2,001 | +0.2 | 52.2 | 51.5 |
| `deny-most-small` | 1,531 | 1,297 | −15.3 | 100.0 | 100.0 |
| `deny-most-small-worst` | 1,338 | 1,293 | −3.4 | 100.0 | 100.0 |
| `deny-quarter` | 1,427 | 1,312 | −8.1 | 86.3 | 100.0 |
| `deny-silent` | 2,942 | 2,945 | +0.1 | 3.9 | 3.9 |
| `deny-some` | 1,224 | 1,229 | +0.4 | 4.2 | 4.1 |
| `deny-third` | 1,382 | 1,289 | −6.7 | 4.8 | 100.0 |
| `drowned-bands` | 2,204 | 2,193 | −0.5 | 100.0 | 100.0 |
| `drowned-builder` | 2,059 | 2,058 | −0.0 | 100.0 | 100.0 |
| `faults` | 1,251 | 1,253 | +0.2 | 100.0 | 100.0 |
| `few-1000` | 1,390 | 1,358 | −2.3 | 100.0 | 100.0 |
| `few-300` | 1,414 | 1,443 | +2.1 | 100.0 | 100.0 |
| `few-64` | 1,343 | 1,513 | **+12.7** | 100.0 | 100.0 |
| `flooded-builder` | 2,152 | 2,069 | −3.9 | 100.0 | 100.0 |
| `flooded-members` | 2,088 | 2,100 | +0.6 | 100.0 | 100.0 |
| `handful` | 803 | 806 | +0.4 | 100.0 | 100.0 |
| `hostile-boaster` | 2,029 | 2,120 | +4.5 | 100.0 | 100.0 |
| `hostile-boycott` | 2,623 | 2,603 | −0.8 | 99.8 | 100.0 |
| `hostile-corrupt` | 2,756 | 2,759 | +0.1 | 100.0 | 100.0 |
| `hostile-flood` | 2,784 | 2,793 | +0.3 | 100.0 | 100.0 |
| `hostile-liar` | 2,795 | 2,727 | −2.4 | 100.0 | 99.8 |
| `hostile-silent` | 2,775 | 2,762 | −0.5 | 100.0 | 100.0 |
| `hostile-sleeper` | 1,046 | 1,041 | −0.5 | 100.0 | 100.0 |
| `hostile-slow` | 2,761 | 2,730 | −1.1 | 100.0 | 100.0 |
| `hostile-turncoat` | 2,805 | 2,762 | −1.5 | 100.0 | 100.0 |
| `hostile-worst` | 2,506 | 2,419 | −3.5 | 100.0 | 100.0 |
| `late-notice` | 2,756 | 2,768 | +0.4 | 100.0 | 100.0 |
| `mid-5000` | 2,245 | 2,246 | +0.0 | 100.0 | 100.0 |
| `mid-7500` | 2,232 | 2,099 | −6.0 | 100.0 | 100.0 |
| `moving-liars` | 1,985 | 1,972 | −0.7 | 100.0 | 100.0 |
| `partition-heals` | 2,343 | 2,327 | −0.7 | 100.0 | 100.0 |
| `reads` | 1,975 | 1,931 | −2.2 | 100.0 | 100.0 |
| `rough` | 2,606 | 2,570 | −1.4 | 90.1 | 90.1 |
| `squatters` | 1,958 | 1,892 | −3.4 | 100.0 | 100.0 |
| `withhold` | 977 | 957 | −2.0 | 100.0 | 100.0 |
