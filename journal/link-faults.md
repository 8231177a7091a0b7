# Stalls, crowds, detours and framing

**Problem.** The lab's links could lose packets and slow down, and nothing else. An independent check fooled nearly every member with
what home links do every day: hold packets for a moment, share a queue with a download, or add bytes that a node never sees. The lab had
to play those, in the simulator and on real processes, before a new verdict could be trusted.

## How each is modelled

| Fault | Choice | The alternative, and why not |
|---|---|---|
| `stall` | The queue admits packets as if there were no stall, and the held ones wait behind it, where there is always room. The simulator tells a link of its faults ahead, so that packets already queued are held too. | Freezing the queue itself drops whatever is over `queue_ms`. The attack is only worth having if it loses nothing. |
| `crowd` | A Poisson stream of full packets at the downlink, made when the next real packet arrives. Those that would find the queue full are skipped. | Lowering the rate, as `degrade` does, builds no queue that drains afterwards. |
| `detour` | The receiver puts the packet back for later, so packets overtake each other when it ends. | At the sender it would need every other node's faults. |
| `spread` | Drawn in the timeline, so that who is steady follows from it exactly. | Drawn in the link, a restarted process would draw again, and the whole range would count as touched. |

## They bite

*Simulated* on the first roll call, with the measured world: one slot on the scenario's own seed. About 130 members are honest at full
scale, and a quarter as many at `--grid 128`.

| Scenario | Fooled at full scale | The independent check's figures | At `--grid 128` |
|---|---|---|---|
| `stalled-link` | 124 members | 125 and 133 | 5 |
| `drained-queue` | 112 | 113 and 128 | 1 |
| `detour` | 21 | 22 and 15 | **0** |
| `small-junk` | 131 | all | 2 |
| `closed-port` | 131, and 60 others | 124 and 131, and 60 others | 1 |

`late-notice` had 74% on time at `--grid 128`, and `attack-drip` took 3,203 ms at full scale. We had expected a small grid to do for
this check. It hardly shows these attacks, so a small run that passes them says little.

## The gauge

A node judges whether its downlink is full by adding up what arrives. It left out framing, so 64 B datagrams filled an Ethernet link
while it read 84%. A node is not told its framing, and that can be anything from 18 B to about 100 in a tunnel.

| Option | A full link is seen with framing up to | 64 B junk at half the rate, with no framing, reads as |
|---|---|---|
| Add 38 B, Ethernet's with its preamble | about 52 B | 71% |
| Add 100 B | about 120 B | 104%: a steady member could never pass by silence |
| Call the link full if no gap is long enough to prove it idle | any | idle; but one unseen packet in a thousand hides a full link |
| **Charge each datagram the gap before it, up to 100 B more than its size** (8348964) | **about 120 B** | **71%** |

The figures are *derived*, and only the last option was built. On a full link the gap is exactly what a datagram took, whatever the framing. On a link
with room, the datagrams that come back to back show that they took little. A gap that is too short even without framing comes from coarse
time stamps, and that datagram is charged the most. So a host that stamps in batches errs towards "full".

With this change alone, `small-junk` fools nobody at full scale on the first roll call, against 131 members without it.
