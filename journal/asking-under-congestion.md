# On a crowded host, answers set the pace of asking

**Decision.** No large round of requests or polls is started by a timer alone. Each waits for the answers to the one before. This replaced
[the allowance of packets](crowded-hosts.md), the setting that gave it, and the jam that a node remembered from one slot to the next.

Members also poll at half the pace that they could, which is what lets `crowded-liar` pass. **Against `worst` a crowded interface still
fails,** because the colluders behind it fill it with the samples that they ask for.

Figures are simulated at full scale, one slot each. In `crowded-calm` and `crowded-liar`, 43 nodes share an interface that carries
45,000 packets a second, and nobody has told them.

*Some of these rules have since [been removed](deletions.md).*

## The problem

That interface carries about 4,000 packets for each node before the deadline. A hostile slot needs 2,700, so it fits, but only if
hardly anything is asked twice and nothing comes in a burst.

The first design knew this from a setting, or from a jam in an earlier slot. So slot 0 failed, and an attacker could cause a jam to slow
the next slot. And it met its allowance by giving up on the other nodes. On real machines at full size (4c003f4, 10,000 processes on 248
hosts, with the setting) the committee's p99 against liars was 2,928 ms, and 4% of all honest nodes were on time.

## What we tried

Each row includes those above it, unless it says otherwise. All are `crowded-liar`, where 99% is the aim.

| Design | Committee on time | All honest nodes | Packets |
|---|---|---|---|
| The new roll call, with requests and polls repeated by the clock | 10% | 0.3% | 69 million |
| Other nodes begin to listen as soon as the slot looks lean (30cbf17) | 2% | 0% | 61 million |
| They wait for the committee instead, and members hear noes at a quarter of the pace at first (100b2a2) | 93% | 3% | 52 million |
| A round of requests waits until answers have come and stopped (a704b46) | 97% | 8% | 39 million |
| First requests go at once, and are held (fe174fc) | 98% | 21% | 41 million |
| Only answers to *that round* count, and first polls go at once too (5db94e8) | 100%, 3,024 ms | 94% | 32 million |
| A loser: six first requests for each sample, all at 0.5 s (b6c8eb9) | 94 to 97% | 49 to 64% | 47 million |
| **Each node draws its own moment for those, within a second** (2c6ea70) | **100%, 2,973 to 3,083 ms** | **94.5 to 96.2%** | 31 million |

The last row is of three seeds. `crowded-calm` has passed from the third row on, with everybody on time.

A faster pace of noes, [against false deniers](pushed-noes.md), then cost some of that. Whole runs of three slots on fresh seeds had 85 to 97%
of all honest nodes on time, and 97.2 to 100% of the committee (565ddd5).

## Polls that back off

The scaled-down test has 625 nodes, and interfaces that carry 20,000 packets a second. It failed with 48% of the committee on time. A network
that small has no count of the committee, so every node had sent 400 polls ahead of the data, and their answers all came at once. The
queue then made every later answer too late to count, and all nodes went on polling at full pace.

| Change | Committee on time, own seed |
|---|---|
| None | 48% |
| Polls slow to a quarter while only late answers come | 62% |
| Other nodes send only 40 polls until they know the supply to be healthy | 95 to 100% (three seeds) |
| **Both** (de450ba) | **100%, in 2,541 to 2,728 ms** (three seeds) |

At full scale, on the seed with the most crowded committee:

| | Committee on time | All honest nodes |
|---|---|---|
| Before | 97.2% | 90.6% |
| **Other nodes back off** | 97.2% | 96.5% |
| Members do too | 97.2% | 97.1% |
| Other nodes back off, and noes quicken at 2.1 s in place of 1.95 | 97.7% | 98.0% |

Neither of the last two passes, and the later pace costs 100 to 150 ms wherever colluders keep quiet, so we left them out.

## Half the polls

A count of packets by kind showed the *average* interface full from 2.0 to 2.9 s, and not only those with many members. It was sent 49,000
packets in the second from 2.0 s, of which 23,000 were polls and their answers. A member polled 5,600 custodians a second so as to draw a
rival header as often as it hears a "not yet". But that parity matters only to a window with no noes at all. A window that allows for some
is limited by the noes, so we expected a slower pace to cost less than in proportion, and it does.

These runs have the built-in world. Seed 2101 is the hardest that we know: eight honest members miss together. The other nodes' first count of the committee is the second
column. It had allowed for 15% of members down or late, and its polls kept the interfaces with most members full from 0.2 s on.

| Members poll | First count | `crowded-liar`, seed 52: committee p99, honest nodes late | Seed 2101: members late, honest nodes late | `hostile-turncoat` | `deny-silent` |
|---|---|---|---|---|---|
| 5,600 a second | 172 members | 3,238 ms, 152 | | 2,505 ms | 2,858 to 2,924 ms (other seeds) |
| 2,800, with back-off | 172 | 2,998, 1 | 8, 29 | 2,539 | |
| 1,900, with back-off | 172 | 2,917, 0 | 8, 29 | | |
| 2,800, with back-off, and noes at 6,000 | 172 | | 2, 23 | | |
| 2,800, with back-off, and noes quicken at 2.1 s | 172 | | 4, 25 | | |
| 2,800, with back-off | 85, and more only later | | 0, 48 | | |
| 3,700 | 113 | 2,995, 22 | 0, 65 | | 3,101 |
| **2,800** | **113** | | **0, 21** | | **3,178** |
| 1,900 | 113 | | 0, 21 | 2,585 | 3,318 |

Of 3,500 honest nodes, 35 may be late. The price of the row that we kept is about 35 ms against turncoats, 160 in `rough` and 300 in
`deny-silent`. Against liars on links of their own it gains 30. We did not keep the back-off for members. It gained nothing at this pace, and
colluders could set it off by answering late just before the data is out.

**That was not the whole price.** We chose on those scenarios, and only the next full sweep showed what a slower count costs where most nodes answer.
Both rows are simulated, with the measured world. The first is from 565ddd5, and other seeds.

| Members poll | `deny-some`: committee p99, all on time | `deny-quarter` | `liar-10g` | `calm`, 1% full | `crowded-liar` |
|---|---|---|---|---|---|
| 5,600 a second | about 2,380 ms, 100% | 1,898 to 1,976 ms | 1,458 to 1,534 ms | 616 to 619 ms | fails |
| 2,800 | 3,377 to 3,427 ms, **46 to 60%** | 2,581 to 2,925 ms | 1,634 to 1,666 ms | 666 to 678 ms | 2,781 to 2,812 ms, everybody on time |

We kept 2,800 because real hosts are crowded, and it is what [ran on them](full-size.md). But a count and a window need not share a pace. All of the scenarios
that lost have their data out early, when the interfaces have room. The lead is to poll at the faster pace there. The credit of an answer would have to follow
the pace of its poll, which touches promise 1, so it needs an attack of its own.

## A count that never comes

A node outside the committee waited for the committee's count for as long as yeses kept coming, because on a crowded host that means a queue. In `hostile-slow`,
30% of the members delay every message by up to 3.5 s, so yeses never stopped coming, the count never passed, and **21% of all honest nodes were on time.**
The scenario passed all along, since it asserts only the committee's share. The wait now ends while there is still time for a round trip and a window.

| Time left after the window | `hostile-slow`, honest nodes late of 3,500 | `crowded-liar`, seed 2101 |
|---|---|---|
| No limit on the wait | 79% (five slots, another seed) | 21 |
| 200 ms | 282 | 22 |
| **300 ms** (6963dec) | **15** | **33** |

Both margins are thin. We did not try a higher threshold for "most answer", because colluders could answer the probes and still trickle their other yeses.

## What we learnt

- **The collapse is a cliff, and the packets show which side a run is on.** It has about 31 million, or over 40. Once an interface queues
  for longer than a timer, all 43 nodes behind it ask again, and the answers to both rounds then meet the same queue.
- **It took a count of packets by kind, for every 200 ms at each interface, to see anything.** Totals said only that there were too many.
- **An answer must belong to its round.** A straggler from the first round made the second look finished, and started a third.
- **Held requests move load to where there is room.** The interface is nearly idle for the first half second, and full from 1.8 to 2.6 s.
  A request that is sent early and held costs one packet in the busy time, and not two.
- **Early is not the same as together.** The loser sent what the winner sends, but all nodes acted on the same news in the same 100 ms.

- **We blamed the sampler, and were wrong.** The late nodes lack samples, so we tried thirteen mixes of more first requests, larger or
  smaller rounds, earlier retries and no rebuilding from rows. All had 91 to 96% on time. The samples are only what a full queue delays last.

## What is left

- An interface with eight members still queues for 0.7 s. Their noes are pushed, so they cannot slow those, and seats fall where they may.
- With `worst` in place of the liars, 23% of the committee and 1% of all honest nodes are on time (2,800 polls, with back-off). Its colluders
  ask for every sample that they may, and honest nodes send them 4.5 MB each with uplink that is otherwise idle. On links of their own that
  harms nobody. Behind a shared interface it is 47,000 packets a second, which is a flood. A cap on the samples served would go to
  whoever asks first, and a smaller quota for each asker would refuse honest ones, so we know no cheap cure.
