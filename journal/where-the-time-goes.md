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
