# Streams on many machines

## The questions, written before the runs

**Do 10,000 real processes, with 400 members streaming, keep the simulator's times, and where do they not?** One machine of 32 cores carries 640 processes and
four seats with a full blob ([member-load](a-devnet-that-keeps-time.md#a-members-true-load)). It cannot show 400 members who draw on the same uplinks at once.

A smaller question comes first, on 15 hosts: **how many packets a second does such a host's interface carry, and what do they cost its processors?** Network
namespaces cannot say, and the answer sets the number and size of the hosts. The same hosts rehearse `tools/hosts/series`, with a power cut and a partition.

## What a host carries

*Real*, on virtual machines of 4, 5 and 8 cores that are joined by a tunnel in user space, with an MTU of 1,500. Each sent datagrams of 1,000 bytes to two to four others.

| Offered, each way | Delivered | Busy cores: the median host, and the range |
|---|---|---|
| 30,000 a second | all | 1.3; 0.8 to 2.8 |
| 60,000 | all | 1.7; 1.0 to 3.2 |
| 90,000 | 78,000 to 89,000 | 2.1; 1.5 to 4.2 |
| 130,000 | 86,000 to 114,000 | 2.6; 1.6 to 4.1 |

More cores do not raise the ceiling. A host with one member and 25 nodes needs 51,000 packets a second against liars, and 90,000 against `ruthless`
([derived](a-devnet-that-keeps-time.md#what-a-host-must-carry)). With two members and 42 nodes it needs 95,000 and 160,000. So the fewest hosts that can do are one for each
seat, of five cores: two for the tunnel and three for the nodes. That is also all the cores that we can rent. We expect `ruthless` to be at the hosts' limit, so it also runs at half the size.

## The first run: every scenario missed

*Real*, at full size, with the protocol of 6d8dad2f, fresh seeds (9311 to 9318), the measured world and an MTU of 1,500. Each ran once, and these are all the runs.
The survey left out 13 of 406 hosts for stalls, so 393 had 25 nodes each on average. The builder and two gateways had hosts of their own. Processors differ
by up to a factor of two between such hosts. It cost 422 core-hours, of which 167 went on starting the machines, and the rehearsal 5.

| Scenario | Slots | Members on time | Their median, ms | Packets a second into the median host, at 1.5 s | Its round trips then, ms (idle: 2) | A node's CPU in slot 0, ms |
|---|---|---|---|---|---|---|
| `calm` | 2 | **87%** | 2,970; 3,063 | 35,000 | 200 | 233 |
| `hostile-silent` | 2 | **90%** | 2,808; 2,809 | 17,000, and 40,000 with a member | 24 | 304 |
| `flooded-builder` | 2 | **28%** | a miss | 41,000 | 136 | 404 |
| `power-cuts` | 4 | **37%** | a miss | 44,000 | 156 | |
| `bft` | 2 | **none** | a miss | 40,000 | 263, and 638 a second later | 537 |
| `hostile-ruthless` | 2 | **none** | a miss | 46,000 | 412 | 755 |
| The same, scaled down to grid 256 and 5,000 nodes | 2 | **93%** | 1,983; 1,999 | 13,000, and 33,000 with a member | 14 | 481 |
| `victims`, its first two slots | 2 | nobody fooled | | 49,000 | 138 | |

No "available" was false, no verdict changed and no byte was wrong. Every honest blob was rebuilt. All 188 confirmed puts were read back from both gateways. Another 116
were still waiting when their run ended, since the chain had accepted no later slot.

In `power-cuts`, 21 hosts lost power between 1.8 and 3.2 s into slot 1 and were started again within 3 s, half with empty disks. Eight more were cut off from about 5 s into that slot
until 8 s into the next. No verdict changed in 27,442 cases, and all 80 puts were confirmed, with a p99 of 34 s. The members missed in slot 0 as well, before any cut.

Two more promises broke where the hosts were fullest. Six verdicts of 26,400 were durable only at 4.01 to 4.40 s, in `bft`, `ruthless` and `victims`. In `bft` and `ruthless`
2% of the custodians lacked a line at the audit after 12 s, and in `power-cuts` 4 of 13,353.

### What was the hosts'

**We sized them wrongly, and in a way that [an earlier run](real-machines.md#the-full-size) had warned of.** The ceiling of 100,000 packets each way was measured with a few peers. With 400,
an interface carried about 100,000 *in and out together*: 53,000 and 46,000 against `ruthless`, and 73,000 and 31,000 in `bft`. The rest waited, and none was dropped. So all hosts together deliver 18 million
packets a second, and `ruthless` needs twice that. No cluster that we can rent carries `ruthless` or `bft` at full size.

Hosts also differ. Against `ruthless`, the one at the 5th percentile took in 30,000 packets a second, at the 25th 40,000, the median 47,000, and at the 95th 56,000. A fifth of them lost over a quarter of
their time to other tenants in `hostile-silent`. That is half foreseeable: it correlated with the survey's weight at -0.5, with the run before at 0.8, and between runs four minutes apart at 0.5.

Two faults were the lab's:

- In the second slot of `victims`, each of 6,000 accomplices committed to the whole blob for itself, which the simulator does once. The hosts were 99% busy for 12 s, so **that slot says little about safety:**
  the accomplices' pieces came too late. It also made the next run's nodes start late, though before its slot 0.
- Records were compressed and collected while later runs played. The compression fell between runs, and the copying did not.

A third was found in the rehearsal. A gateway enrols as a validator, which redraws every committee, so the hosts had spread the wrong members evenly. `--gateways` tells them now.

### What was ours

- **A member behind a queue of 100 ms missed outright.** At grid 256 the others were done in 2.0 s. The eight that missed 3.56 s had hosts with round trips of 92 to 191 ms, where the median of the
  others had 21. In `hostile-silent`, too, every member that missed had 61 ms or more.
- **A calm slot congested itself.** Columns were there at 1.3 s. But the queues had by then made most members stream, 28 MB each, and that held up the counts until 3.0 s. Nine in ten
  of the other nodes ended `unproven`.
- **Members send too much.** Each sent 22,000 to 27,000 requests for 37,000 pieces, and 6,000 to 10,000 polls even where no count could pass. It took in 47 MB for a blob of 33.5.

### Does the simulator predict it?

Its racks all had one rate. They can now differ, and a square root from 22,000 to 57,000 is within 1,000 of each percentile above. Add this to a scenario:

```toml
[machines]
racks = 393
even_racks = true
rack_packets_per_s = 57000
slowest_rack = 0.39
```

*Simulated* with the real runs' seeds, for one slot that was cut at 4.1 s. The streams had already had their first changes, so the code is not quite the same.

| Members on time; their median | Real | Simulated |
|---|---|---|
| `hostile-silent` | 90%; 2,808 ms | 89%; 2,927 |
| Liars (the real ones also flooded the builder) | 28% | none |
| `calm` | 87%; 2,970 | **all; 1,221** |
| `calm`, with interfaces of 14,000 to 36,000 | | 89%; 2,027 |

So it predicts the hostile slots roughly, and is **too kind to a calm one.** There the real hosts were also 86% busy, and columns came at 1,322 ms where it has 876. It gives each node
processors of its own, and does not charge an interface for what it sends.

### What changed after it

Members now [keep their share of a crowded host, and ask less often](the-end-of-a-stream.md). Counts [need few polls](fewer-datagrams.md), and a devnet's members
[get more of a busy host's processors](a-datagrams-cost.md). At most 500 accomplices stream, and they prepare ahead. None of that has run on many machines.

For the next run, the slowest hosts are the limit: 22,000 packets a second cannot bring a member its 33,000 pieces beside 24 other nodes' traffic. The survey measures processors and
losses, and not that rate. More hosts of four cores would add a quarter to the interfaces, but the processors were nearly full too.
