# Where the time goes

## The question, written before the run

**In one real slot of the full size, when does each phase end, what do the machines do meanwhile, and why are the last members last?**
[The last run on many machines](the-last-run-on-many-machines.md) recorded verdicts, packets and round trips. It did not split a host's time into computing, sending, disk and waiting,
and the work on speed needs that split before it chooses. One machine of 32 cores carries 640 processes and four seats, so it cannot answer.

The smallest cluster that can is about 330 hosts of five cores: one for each seat would be 400, and at 352 a calm slot only just passed. It plays one slot each of `calm`, `hostile-silent` and `hostile-ruthless`,
with the programs of 4bc85499, which later tables are compared with. No host is left out for a slow interface, since that may have hurt the last run. Four hosts rehearse the commands first.

## The table

*Real*, at 4bc85499: 10,000 processes and 32 MiB on default settings, with an MTU of 1,500. Each scenario ran once, for one slot (seeds 9101 to 9103), and these are all the runs. The survey left out 14 hosts that stalled or took in under a
fifth of the median's packets, and no other weight was under 16 of 20. So 315 hosts had 32 nodes each, and the builder had a host of eight cores. Traffic went through tunnels that use the hosts' own cores, and
processors differ by up to a factor of two. It cost 190 core-hours. `larkspur check` prints the times, and `tools/hosts/time-table` the shares.

Times are in ms from the slot's start, over the steady honest members: **half; 90%; the last.** A dash means never.

| | `calm` | `hostile-silent` | `hostile-ruthless` |
|---|---|---|---|
| Members on time | **390 of 400** | **133 of 142** | **none of 142** |
| The limit of the links (derived) | 750 | 2,400 | 2,400 |
| The limit of these hosts (derived, below) | 1,600 | 1,700 | 2,600, for the honest alone |
| The builder has committed | 288 | 59 | 215 |
| The header has come | 815; 964; 2,597 | 1,013; 1,129; 2,509 | 2,276; 3,668; – |
| Own columns rebuilt | 1,264; 1,514; 4,021 | 2,390; 2,607; – | 2,535; 3,841; – |
| Own columns on disk | 1,297; 1,599; 4,154 | 2,408; 2,638; – | 2,550; 3,850; – |
| Samples verified | 1,544; 1,751; – | 2,688; 2,881; – | – |
| Count passed | 2,135; 2,358; – | none can | none can |
| **"Available" on disk** | **2,152; 2,446; –** | **2,850; 3,376; –** | – |
| Rows on disk, which no verdict waits for | 5,071; 5,318; 10,921 | 5,885; 6,201; 6,707 | 18,031; 20,427; 23,458 |
| The mean member waited for the header, columns, samples, count, and its blob or sync | 841, 466, 284, 602, 25 | 1,008, 1,399, 293, 0, 171 | |
| The slowest 1% that passed waited | 1,155, 635, 532, 1,039, 107 | 1,053, 1,398, 385, 0, 701 | |
| **A host's cores until the 90%,** or the deadline: computing | 16% | 12% | 22% |
| Sending and receiving: the nodes' system calls, and the rest of the host's work, mostly the tunnels | 12% and 25% | 7% and 26% | 13% and 32% |
| Waiting for the disk | 0% | 0% | 0% |
| Taken by other tenants | 17% | 13% | 16% |
| Idle | 29% | 42% | 16% |
| A host's packets a second, out and in | 26,000 and 25,000 | 23,000 and 23,000 | 60,000 and 33,000 |
| **Hosts of the first half of members, the next 40%, and the last tenth:** taken by other tenants | 10%, 19%, **37%** | 2%, 10%, **37%** | all missed |
| Their own computing | 16%, 16%, 19% | 15%, 17%, 17% | |
| Their round trips to other hosts (idle: 3) | 56, 91, **366** | 33, 54, **201** | 912 for all |

No "available" was false, no verdict changed, every member had its verdict by the deadline, and every blob was rebuilt. Against `ruthless`, 92 of 3,501 custodians failed the audit at 12 s.

**How the limits are counted.** Those of the links are [the manual's floors](../docs/performance.md#limits-and-missed-targets); the silent 60% waste as much of the builder's link as `ruthless` does. Those of the hosts are the datagrams that honest nodes
sent by the deadline (2,240, 6,991 and 10,463 each), over 315 interfaces that take in 45,000 a second, as in the earlier runs. They are limits for today's datagrams, and fall with them. With the colluders' datagrams `ruthless` has 208 million in its slot, which is 15 s.

## What it shows

- **A calm slot's median is 2.9 times the links' limit, and 1.3 times the hosts'.** Against silence it is 1.2 times the links'.
- **The machines were busy with datagrams, and not with coding or disks.** Moving them took two to three times what the nodes computed. So each needs fewer to move, which is what to work on first.
- **The last were last on slower machines.** They computed no more than the others. Other tenants took over a third of their hosts' cores, and their packets queued four to six times as long as the first half's. The tail cannot be moved, since a member must decide for itself. It shrinks only with the load.
- **Two waits are coordination.** In a calm slot the header took 815 ms to reach half of the members, of which the builder's commitment took 288, five times what it took in the next run. And half of them had their samples at 1,544 ms, but
  no count passed before 2,079 at the first percentile, and half had passed 56 ms later. So sharp an edge looks like a timer or a shared queue. Neither was traced.
- **`ruthless` overloads these hosts outright.** They sent nearly twice what they took in, behind a queue of almost a second.

## What we guessed wrong

We expected `calm` and `hostile-silent` to pass, as on 352 hosts, and both missed. Each host had an eighth more nodes, hosts with slow interfaces were kept, and the only slot of each run was its first. One run cannot tell those apart.
The survey does not see the time that other tenants take a minute later, and that is what marked the last members.

## After the work on speed

Both versions ran in turn, three times each, on one virtual machine of 32 cores (AMD EPYC) and 128 GiB that ran nothing else. These are all the runs. "Before" is 4bc85499.

### Real processes

*Real*, on loopback, with 37f76586 as "after". The command is `bench/load blobs slots=2 slot_ms=6000 deadline_ms=5000`, with `validators=64`, `grid=1024`, `released=true` or `gossip=true` added.
A cell has each run's **median and last timely verdict,** in ms. Gossipsub's are the times until the blob is on disk, with no coding, commitment or vote.

| Validators, blob | Before | After | Gossipsub | One copy at 10 Gbit/s (derived) | All that "after" writes, at the disk's 2 GB/s (derived) |
|---|---|---|---|---|---|
| 16, 32 MiB | 2,194, 2,589; 1,440, 1,532; 1,344, 1,391 | 562, 571; 611, 622; 570, 583 | 799, 1,218; 1,004, 1,140; 792, 982 | 27 | 190 |
| 64, 32 MiB | 614, 1,650; 3,838, 4,509; 3,885, 4,458 | 812, 867; 918, 993; 741, 787 | 3,145, 3,665; 3,900, 4,626; 2,953, 3,728 | 27 | 280 to 300 |
| 16, 128 MiB | none on time | 2,457, 2,550; 2,380, 3,382; 2,101, 3,137 | 4,350, 4,484; 4,411, 4,570; 2,962, 3,193 | 107 | 820 to 1,040 |

With 64 validators, "before" had 64, 75 and 76 of 128 verdicts on time, and one of its two slots was accepted in each run. In the first run that slot did not carry the given blob, so its 614 ms say nothing of 32 MiB.
Every other verdict with a time above was on time. The slots' length fixes the rate, at 5.6 and 22.4 MB/s, so these runs do not show the highest one.
The builder's link is declared and not enforced. The last column counts bytes that no verdict may wait for, so it is no strict limit.

CPU is in ms for each MB that a validator writes, or that a builder carries. Cells are ranges over the runs that carried a blob.

| | Before: 16, 32 MiB | Before: 64, 32 MiB | After: 16, 32 MiB | After: 64, 32 MiB | After: 16, 128 MiB |
|---|---|---|---|---|---|
| A validator ([the roofline](the-data-path.md) is 7) | 41 to 72 | 46 to 73 | 27 to 29 | 36 to 39 | 31 to 33 |
| its event loop | 25 to 30 | 30 to 42 | 12 to 13 | 15 to 17 | 13 to 14 |
| its time in the kernel, on any thread | 18 to 44 | 19 to 36 | 6 to 7 | 10 to 12 | 6 |
| its peak memory, MB | 623 to 689 | 721 to 737 | 221 | 134 to 135 | 1,325 to 1,519 |
| The builder | 104 to 124 | 163 to 173 | 60 to 64 | 48 to 62 | 47 to 54 |
| its threads with tokio's name | 87 to 105 | 111 to 122 | 49 to 54 | 39 to 51 | 38 to 41 |
| its sending threads | 11 to 12 | 35 to 36 | 6 to 7 | 5 to 6 | 6 to 8 |
| its time in the kernel, on any thread | 53 to 72 | 67 to 85 | 30 to 32 | 24 to 32 | 21 to 23 |
| A gossipsub peer, for each MB of the blob | | | 54 to 66 | 46 to 57 | 38 to 48 |

**The worst gap is a validator's event loop.** It is one thread, and alone takes about twice the roofline of the whole process. At 128 MiB a validator writes over 100 MB, so that thread works for about 1.4 s in each slot (derived),
and the median verdict takes 2.1 to 2.5 s. Sockets dropped 204,000 to 241,000 packets in those runs. The builder's largest cost is in the threads with tokio's name, and half of its time is in the kernel. Neither was profiled.

**Puts.** Before, `bench/load puts slots=5 released=true` carried the 8 MB/s that it was offered, and read every payload back. From a put to its get took 2,861, 3,100 and 2,581 ms at the median, and 4,436, 4,498 and 4,316 at p99.
The putting gateway took 61 to 74 ms for each MB, and the getting one 31 to 35. That case was not run after.

**`line-rate` gave no result, so its 45 MB/s are not shown.** With `slots=15`, which is 38 s of load, it was stopped after 85 s in three runs, and after 150 s in a fourth at 34bce5ac. A client tries a payload for 60 s, so the first limit was too short to tell.
The fourth run's logs, which were read after it was stopped, warn of late announcements, of slots that may have been denied, of blobs that were still coming when their slots ended, and three times that a gateway's notes failed. The cause was not found.

**On a second machine of 32 cores it did run** (*real*, 34bce5ac, one run each). 64 validators, of which 21 are dead, have 2 s slots and a deadline of 3 s, and keep blobs for 30 s. The command is `bench/load line-rate slots=N offered_mb_s=R`.
Every verdict was on time, and every payload was read back through the second gateway.

| Offered, MB/s | Slots | Carried | Verdict: p50, p90, last, ms | Put to get: p50, p99, ms | CPU, ms for each MB: validator, putting gateway, builder | Busy cores |
|---|---|---|---|---|---|---|
| 20 | 10 | 20.0 | 713; 932; 943 | 2,314; 5,575 | 35; 32; 40 | 10.1 |
| 32 | 10 | 34.5 | 1,074; 1,451; 1,500 | 2,672; 3,701 | 34; 37; 31 | 15.8 |
| 32 | 150 | 32.0 | 986; 1,214; 1,638 | 2,730; 7,220 | 30; 41; 38 | 14.5 |
| 45 | 10 | **38.8** | 1,594; 1,888; 1,912 | 3,987; **14,427** | 34; 53; 33 | 21.9 |

At the roofline of 7 ms, the 11.6 copies of 45 MB/s would take under four cores (derived). At 45 the verdicts still had a second to spare, while the putting gateway's time in the kernel rose from 22 to 32 ms for each MB.
So that gateway is the likely limit, which was not profiled. A validator sends 2.3 bytes for each that it keeps, and receives 1.4, probably because it sends to the dead too. Sockets dropped a million packets in the long run.

### Simulated

*Simulated* at full size, with measured round trips and 34bce5ac as "after". The command is `larkspur sim FILE --until 4.1s --threads 8`, with seeds 73101, 73102 and 73103, and `hundred` ran uncut.
Time ran out in the third run of "before", where only `bft-1000` and `staked-victims` finished. **No "available" was false in any of the 37 runs that finished.**

| Scenario | Committee p99 before, ms | After | The links' limit (derived) | An honest node's datagrams by the deadline, before | After |
|---|---|---|---|---|---|
| `hostile-ruthless` | 2,881; 2,880 | 2,903; 2,872; 2,907 | 2,400 | 13,470; 13,319 | 12,698; 12,523; 12,599 |
| `bft` | 1,368; 1,346 | 1,356; 1,352; 1,313 | 537 | 9,684; 10,087 | 5,305; 5,456; 5,424 |
| `bft-1000` | 1,996; 1,981; 2,002 | 2,025; 2,057; 2,026 | 537 | 13,030; 13,168; 13,400 | 12,718; 12,700; 12,761 |
| `mixed-500` | none on time | 3,048; 3,028; 3,256 | 537 | 58,220; 55,046 | 24,372; 27,092; 33,655 |
| `hundred`, its worst slot's datagrams | none on time | 885; 830; 1,194 | 107 | 319,436; 317,539 | 115,682; 115,562; 120,602 |
| `victims-third` | withheld | withheld | | 5,867; 5,858 | 5,967; 5,952; 5,960 |
| `staked-victims` | withheld | withheld | | 27,109; 28,500; 28,162 | 28,267; 29,728; 29,315 |

Below the first row, the limit is one copy of the blob over the builder's link, with nothing wasted on attackers. Wherever there is a p99, the whole committee was on time, and so were all honest nodes,
except against `ruthless`: there 3.7% to 4.3% of them were, in both versions. `hundred` now passes every check. A cut run cannot pass `complete`, `retrievable` or `audit`, so the others do not test those.

The gains are at 128 MiB, and in `bft`'s datagrams. Verdicts among 10,000 nodes are no faster, `bft-1000` is 1% to 4% slower, and the two withheld slots cost 2% and 4% more datagrams.
