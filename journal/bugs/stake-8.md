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

**What is left.** The third cause. Untried: seal and send a rich node's datagrams on further threads, as a builder does, or make fewer rounds where a few custodians have most of a band's weight.

**Cost.** Whoever keeps a backlog in a node's socket also holds up its relaying.

**Tests.** The scenario `staked-few-honest` is marked: none of its 14 honest seats is on time. `a_relay_with_a_backlog_reads_before_it_relays`, in `crates/protocol/tests/stories/stake_splits.rs`, holds the new rule.
