# 0cca2d5f and 58c59b4d on real processes

**Result.** Against liars, the median of the committee's p99 fell from 2,700 to 1,956 ms on each version's defaults. **That compares settings too:** the old version trusts silence on 50 Mbit/s, and the new one ignores it on 250.
On the old settings the new version takes 2,630 ms, which is within the old range, and has all honest nodes on time where the old had 76 to 89%. **`calm` is 39 to 53 ms slower** for the committee, and 145 to 206 ms for all honest nodes.

Figures are *real, scaled down* to grid 32, which is 625 processes. They are from a virtual machine of 32 cores (AMD EPYC) that ran nothing else. The versions took turns with no warm-up, each a release build with its own lab. Every run is listed.

```sh
target/release/larkspur devnet scenarios/liveness/hostile-liar.toml --grid 32 --no-gateway --slots 1 --seed 9821 --world DIR
```

`DIR` held the measured world. Each cell has seeds 9821, 9822 and 9823.

| Scenario | Version | Committee p99, ms | p50, ms | All honest nodes on time, % | Their p99, ms |
|---|---|---|---|---|---|
| `calm` | 0cca2d5f | 958, 983, 987 | 919, 951, 952 | 100, 100, 100 | 1,894, 1,902, 1,949 |
| | 58c59b4d | 1,004, 1,036, 1,026 | 988, 1,017, 1,006 | 100, 100, 100 | 2,040, 2,108, 2,094 |
| `hostile-liar` | 0cca2d5f | 2,599, 2,795, 2,700 | 2,494, 2,712, 2,547 | 88.6, 76.3, 80.4 | three misses |
| | 58c59b4d | 1,819, 2,198, 1,956 | 1,802, 2,146, 1,905 | **2.3, 4.1, 4.6** | three misses |
| | 58c59b4d with `--silence trust --down-mbit 50` | 2,515, 2,750, 2,630 | 2,438, 2,707, 2,542 | 100, 100, 100 | 3,800, 3,808, 3,791 |

All 15 runs ended in `committee_on_time=1.0000 false_available=0 checks=pass`.

- **On the new defaults only members say "available" among 60% liars.** Every honest node got its samples, but no count can pass and [silence is off](silence-off.md).
- **On equal settings** the committee was 45 to 84 ms faster, seed for seed. The old version's misses outside it look like those of [the common tick](a-devnet-that-keeps-time.md#the-common-tick), so that gain may be the lab's as much as the node's.
- **The slowdown in `calm`** is outside the old range in every run. We did not look for its cause, or run `calm` on equal settings.
- Among liars a committee of this size has 5 to 10 honest members, so its p99 is its slowest member. The blob is 1/256 of the full one, so these times do not predict the full size.
