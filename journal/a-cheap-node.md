# A cheap node: fewer wake-ups, and fewer packets at one moment

**Decision.** A node lets datagrams gather before it wakes for them. Nodes outside the committee poll only as much as they
need, spread their questions over the time that they have, and give way when their host is crowded.

Figures are real, from virtual machines (AMD EPYC), unless they say otherwise. "One host" is 1,250 processes at
`--grid 64` on 32 cores. That host's speed varies with its neighbours, so a difference under 10% means nothing.

## The problem

On one host `hostile-liar` had 21 to 97% of its committee on time, and `calm` took 2.2 to 2.9 s where the simulator took 1.0.
No function had more than 4% of the profile, and the kernel had over half. A chain of dependent loads explained that: one
miss of the cache cost 200 to 330 ns, and with 39 processes to a core every wake-up starts cold. From the
load in different phases, a datagram cost about 11 µs from sender to receiver and a wake-up about 50 (derived). So there was
no hot spot to fix. What counted was how many of each there were, and when.

## What we kept

| Change | Why |
|---|---|
| After taking in datagrams, a devnet node sleeps for 12 ms unless it has something to send | It wakes about 100 times a second while seeding, where the tick allowed 250. It adds delay, and never takes any away. |
| The downlink's gauge goes by when a datagram arrived | Otherwise any batch looks like a flood. |
| Beats keep to a grid | Each was timed from the last, so a timer 2 ms late made 30 ms into 36. The asker needs two in 70 ms. |
| A trickle counts the answers that must be on their way, and stops at what the threshold needs | With the next change, 3.0 million packets in a slot and not 3.6 (simulated, grid 64). |
| Questions begin at a random time after the data is out, and polls are paced to end by 3.3 s | They had all begun at 1.9 s, just as the committee finished. |
| A trickle pauses when its timers are more than 6 ms late | See below. |
| Malicious nodes do not sync | One disk took 200 ms for 1,250 syncs at once. It still does in `calm`, and that is most of its gap to the simulator. |

`hostile-liar` on one host, five slots a run, where the simulator gave a p50 of 1,923 ms and a p99 of 2,179:

| Version | Committee p50 | Committee p99 |
|---|---|---|
| all but the pause (df95488) | 1,906, 1,936 | 2,071, **3,219** |
| a pause of up to 40 ms in each 40 | 1,999, 1,990, 2,006, 1,942, 1,911 | **2,563**, 2,051, 2,229, 2,428, 2,192 |
| as kept (765ffbf), where the simulator gave 1,900 and 2,024 | 1,907, 1,951, 1,951 | **2,484**, **2,972**, 2,279 |
| with later changes to relays and to members' retries (6d5fd32); simulated: 1,917 and 2,002 | 1,958, 1,934, 1,970 | 2,126, 2,134, 2,055 |

With 87 verdicts, the p99 is the slowest member. Without the pause, one that was still waiting when the others began to poll
waited until they had finished, and in one slot of an earlier run only 37% of all nodes were on time. With it, the
host could be held to 26 cores and still had every node on time. We then limited the pause to 30 ms, and to while there is time
in hand, so that a host that is crowded by something else does not stop the polls altogether.
That version's two worse runs waited 36 and 18 CPU-seconds for the hypervisor, and had 97% and 81% of all nodes on time. So we cannot say
whether the limit cost anything.

**Before 6d5fd32 the p99 was often more than 15% above the simulator's**, by one or two members who took about 400 ms longer than the rest.
The one that we traced had taken an easy look before it knew the slot to be lean, and replaced it only once it had its samples.
We did not change that rule, and three runs without such a member do not show that it is gone.

The price is paid outside the committee, where the median verdict now comes at 3.4 s and not 3.0, and at 2.4 s in `calm`.
At full scale, 99.97% or more of all honest nodes were on time in every `hostile-*` scenario but `flood` (simulated, one slot each,
at df95488 or later).

## What did nothing, or harm

These were tried on one host with `hostile-liar`. They are settings, and none was committed.

| Tried | CPU a slot, ms |
|---|---|
| nothing | 77 to 81, and 101 in the slot that went wrong |
| `SCHED_BATCH` | 75 to 80 |
| `SCHED_BATCH`, and link-time optimisation of the whole program | 79 to 83 |
| `SCHED_BATCH`, and gathering for 24 ms | 73 to 78 |
| no address randomisation, in the hope of sharing branch predictions | 94, against 93 on that day |
| huge pages for the heap | 113, 9 MiB in place of 2, and the committee missed |

- **A slower trickle first lost 3 to 9% of all nodes** at full scale (simulated). We blamed old polls passing out of the sample,
  fixed that, and still lost 2 to 7%. The cause was spinners: their own polls waited behind 300 ms of late rounds, and the gap
  sounded like a cut link. Questions now go before those rounds, and the pace follows the time that is left.
- **A host whose processors were being taken away** cannot be helped. In two runs that waited 304 and 210 CPU-seconds for the
  hypervisor, where 1 to 12 is usual, 21% and 61% of the committee was on time, and verdicts came up to 0.8 s after the deadline. At 58 s the
  committee was on time and most other nodes were not. Nobody said a false "available". These were at 8805f1a, with
  tracing added.

## One node at the full size

`cargo run --release -p larkspur-lab --example node_cost -- scenarios/liveness/hostile-liar.toml` simulates the scenario, notes all that
reaches twelve honest nodes, and plays it to twelve real processes. They are outside the committee, and have no HTTP service.
The first two rows were measured before their commits were rebased onto other changes to the protocol.

| Scenario | Wakes | CPU a slot, mean of twelve | Peak resident memory | Datagrams |
|---|---|---|---|---|
| `hostile-liar`, a busy machine | for every datagram (cd299c9) | 277, 290 ms | 14.5 MiB | 12,000 |
| the same | after gathering for 10 ms (0ba1deb) | 197 ms | 14.6 MiB | 11,500 |
| `hostile-liar`, an idle machine, and cheaper rows | the same (df95488) | 166, 146, 123 ms | 13.9 MiB | 10,000 |
| the same, later | the same (765ffbf) | 140, 125, 110 ms | 14.0 MiB | 9,700 |
| `calm`, an idle machine | the same | 69, 69 ms | 13.5 MiB | 4,500 |

The goal is 100 ms and 20 MiB, so **a hostile slot misses on CPU**. Nearly half of it is `sendmmsg`, which on loopback includes
delivering to the peer. Of the two fifths outside the kernel, single BLAKE3 blocks are 15%, finding a peer and its key 10%, the allocator
about 10%, signatures 8% and the erasure code 4%. The rest of the way to 100 ms is fewer datagrams, of which relayed pieces and the roll call are most.

## The pushed roll call: nothing large is left in the code

The same measurement at 75a6891, on a busy Intel Xeon machine, six slots for each row. "Shaped" put the devnet's shaper
under the twelve nodes, for this experiment only.

| `hostile-liar`, full size | CPU a slot, mean of twelve | Wake-ups | Datagrams |
|---|---|---|---|
| plain socket (four slots) | 87 to 99 ms; the busiest node 106 to 126 | | 6,900 |
| shaped | 72 to 99 ms, 83 on average | 592 | 6,900 |
| shaped, with the three changes below | 81 to 91 ms, 84 on average | 542 | 6,900 |

So the mean is now just under the goal where a node has the caches nearly to itself. That says little about a crowded host, or about members.

The profile is flat. The kernel has 40%, BLAKE3 12%, finding a peer's key and address 9% (nearly all misses of the cache), signatures 6%, the
allocator 5% and the erasure code 2%. We had suspected the tallies, but the whole roll call is 3%. In a crowded devnet (260 processes
on two cores, grid 16, `worst`) the shaper has 5%, the adversary's own code 2.5% and the records 2%.

We tried three changes together, and could not tell them from the noise: making the shaper's timers wait for the gathering, hashing short
inputs in one call, and allocating a relayed chunk's datagram once. Only the last is kept, because it is no longer than what it replaced.
The first saves 9% of the wake-ups, but makes timers up to 8 ms later. What is left to save is datagrams.

## Forged headers go to the worker cores

In `worst`, each of 6,000 colluders shows each member one forged header. A check takes 60 µs and its datagram 32 µs of the downlink, so
yeses and samples queued behind the checks. Now the worker cores do them, sixteen to a job. A tally that passes notes how many
headers have come, and counts once those are checked. Every header is still checked, so the bound of promise 1 is as it was.

| Committee p50, p99 | Before (75a6891) | After |
|---|---|---|
| `hostile-worst`, simulated, full scale, slot 0 | 2,692, 2,735 ms | 2,584, 2,677 ms |
| the same with the forgeries squeezed into 2,380 to 2,600 ms | 2,800, 2,830 ms | 2,625, 2,695 ms |
| members that said "available" in that crowded devnet (real, overloaded) | 0 of 117 | 141 of 147 |

Without the forgeries all members passed there, before and after. We think that the checks used up the event loop's share of a
processor, and that the break in its polls then suspended the roll call.

**The work is moved, and not removed.** A member still spends up to 360 ms on it (derived), and one with fewer than three cores gains little. We rejected these:

| Option | Why not |
|---|---|
| Check only the headers of witnesses that we have polled | A flooded denier never hears the poll, and shows its header unasked. |
| Check a secret sample | The shortest window expects only about 30 true rivals, and needs them all. |
| Check only those in the window that passes | It needs a new argument for answers that come late, and puts the checks last, where they delay the verdict in full. |
| Remember forgeries, or verify in a batch | Forgers can vary their bytes, and a batch only shows that all are valid. |
| Count an unchecked header as a "no" | Forging would become false denial. |
