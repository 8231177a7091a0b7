# stake-8: a few rich honest validators cannot keep up with their own sending

This bug is still open.

**Found by.** A tester, in the simulator.

**Showed.** Among 10,000 validators with `zipf:1.0`, the poorest 60% kept silent. The 28 honest ones had 1 or 2 Gbit/s. Only 41 of their 165 seats were on time, and two members had no verdict by 4.1 s
(simulated at full scale, seed 5301).

**Causes.**

1. A rich validator's thread sends far longer than it reads. It so loses pieces, and reads too late the mates' copies that would cancel its own relaying.
2. The simulator made that worse than it is. Its clock ran on within a turn, where a real loop's stands still. A thread that was slower than its uplink never met the pacer, and did not read until it had nothing left to send.
3. One thread sends about 1.2 Gbit/s of pieces if it does nothing else (derived from the simulator's costs). A validator with a tenth of the stake distributes 265 MB, and the rich get each of their pieces several times.
   The sizing checks links only.

**What has changed.** In a slot with stakes and streams, a relay begins no chunk and serves no back while its socket has a backlog. A simulated turn's clock stops after the pacer's longest lead.

| Simulated, one slot each | Seats on time, 2,000 validators of whom 29 are honest | Seats on time, the case above |
|---|---|---|
| Before | 86 of 157 | 41 of 165 |
| Only the back waits | 94 | not run |
| All relaying waits, and the simulator is corrected | 157 | 127, and every member has a verdict |

The last two changes were not run apart, so some of the gain is the simulator's and not the product's. The 38 seats that still miss are one validator's.

**Sending threads.** A node now seals and sends on [a thread for each 1.25 Gbit/s](../the-data-path.md#several-threads), and the simulator gives it those. In `staked-few-honest` that puts all 14 honest seats on time,
the last at 2,261, 2,164 and 2,242 ms (simulated, seeds 1, 7301 and 7302). With one thread for everything, 6 were. A real node already had one sending thread, which the simulator lacked, so part of this gain is the simulator's.

**What is left.** A member whose socket is kept overrun serves no samples, as in [stake-3](stake-3.md). The case above, with 10,000 validators, has not been run again, and nodes of up to 1.25 Gbit/s are simulated as before.

**Cost.** Whoever keeps a backlog in a node's socket also holds up its relaying.

**Tests.** The scenario `staked-few-honest` passes. `a_member_that_is_kept_overrun_serves_samples` is marked. `a_relay_with_a_backlog_reads_before_it_relays`, in `crates/protocol/tests/stories/stake_splits.rs`, holds the new rule.
