# Attacks, by running them

**Problem.** Earlier checks of the streams had only read them. This independent check gave the adversary its suspicions, and ran them. Three broke promise 4 at full scale, by protocol
messages alone. None made an honest node say "available" of a withheld blob.

Figures are **simulated** at full scale unless labelled: one slot, the measured world, 25/250 Mbit/s, 60% colluding and 5% down. Each is one run, cut between 3.3 and 3.7 s, so it has no audit and
says nothing of the other nodes' samples. Times are the honest members' p50 and p99, in ms.

## Against the deadline

Each mix is `ruthless` [as it was](streams-at-their-limit.md#the-strongest-mix), with these changes.

| Code | Mix | Seed | On time | p50; p99 |
|---|---|---|---|---|
| 6d8dad2f | none | 9301 | 144 of 144 | 3,012; 3,217 |
| | `pings = "held"` | 9301 | **142** | 2,997; a miss |
| | `herd_rounds = 24`, `herd_share = 0.5` | 9301 | **136** | 3,167; a miss |
| | `hellos = 2`, from 0.5 to 2.9 s | 9301 | **0** | |
| aa540157, where members write pieces as they come | `answers = "tease"`, with held pongs | 9301 | 144 | 2,777; 2,975 |
| | **The new `ruthless`:** that herding, held pongs, `bribes = 8` and `drains` | 9301 | 143 | 3,012; 3,266 |
| b3b086c1, where a relay's wait is secret | The new `ruthless` | 9303 | 155 of 155 | 2,836; 2,993 |
| | A turncoat that spreads until 0.7 s, vouches to 60% and hoards from 0.9 s, with bribes and drains and no herding | 9303 | 155 | 2,820; 2,929 |
| 9e59d58b, where hellos go first for a burst only | The new `ruthless`, with `hellos = 1` from 1.2 to 2.4 s | 9304 | 128 of 128 | 2,949; 3,163 |
| 38610989 | **The new `ruthless`** | 9304 | 128 of 128 | 2,971; **3,167** |
| | [The search's best](#the-search), without its junk | 9304 | 128 | 2,950; 3,099 |
| | The new `ruthless`, but with one piece of bait and then no answer, to sit on a lease | 9304 | 128 | 2,853; 3,014 |

- **Hellos.** An answer to a hello went before all data, in a tenth of the uplink, and any validator can ask for one. Two from each colluder took 876 kB of every honest uplink, for 3 Mbit/s at each node.
  Since the fix, the same rate for half as long takes 97 kB. Grid 64 had shown nothing (1,719 ms against 1,703).
- **Herding in step.** A relay waited 40 ms for each round before its own. The distributor knows the rounds, so it serves the last first, and about eight honest custodians relay each piece together.
  Relaying took 1,787 kB of an uplink. With a random wait it takes 1,268.
- **Held pongs.** Two members took their hosts for crowded, and had under half of the usual bytes at the end. Decoys hid the poor supply that would have started them.
- **One prompt piece for each request** (`tease`) was weaker than stalling. As before, every real piece helps the member.
- **Denial with late pieces** is `deny-late`, and passes (scaled down to grid 64, 2,026 ms).

`ruthless` leaves hellos out. They now cost about 30 ms (derived from their bytes), and one from each colluder adds 21 million datagrams to a run. Its further bribes and its draining were not measured by themselves.

## Junk at the committee

Bulk junk goes to every honest member for 4 s, on top of the new `ruthless`.

| Code | Gbit/s | On time | p50; p99 |
|---|---|---|---|
| aa540157 | 0 | 143 of 144 | 3,012; 3,266 |
| | 6.6 | 143 of 144 | 3,030; 3,332 |
| 9e59d58b | 13.2 | 127 of 128 | 3,270; 3,540 |

So it takes over 13.2 Gbit/s to stop the committee. Members give up at 3,550 ms, so a little more would cost promise 4. No higher rate was run.

**A short burst outlasted itself.** Any host counted as crowded for four times as long as it had a queue. Among colluders who spread well and say no "yes", junk that filled members' links from 0.65 to 1.1 s
moved 7 of 13 verdicts from 1.1–1.6 s to 2.5–2.9 s (scaled down to grid 64, at 9e59d58b). A full blob would then be late, for about 17 MB of junk a member (derived).

The rule is meant for a shared interface, of which a member gets about 12 Mbit/s in `crowded-calm` (derived). A member that has asked for no pieces now remembers no queue that comes with over 80 Mbit/s of its own arrivals.
A limit on the memory was rejected without a run, since the same junk in pulses would renew it.

| Scaled down to grid 64 | 8ced75dd | With the fix |
|---|---|---|
| That burst, seed 9306: members later than 2.4 s | 7 of 13 | 0 |
| The slowest of them, in ms. With the fix and no junk it is 1,712. | 3,060 | 1,784 |
| `crowded-calm`, three slots | passes | the same trace hash |

The colluders were `deny` with `spreads_until_ms = 4000`, `drown = "committee"`, `flood_mbit = 10` and `drown_ms = [650, 1100]`. The times are from `nodes.csv`, since the lab takes none of these members to be steady.
`a_burst_of_junk_puts_a_stream_off_only_while_it_lasts` fails without the fix. Neither scenario was run at full scale with it.
A flood still puts the start off for as long as it lasts, and junk that a member does not receive remains [a lead](bugs/README.md#leads).

## The search

`larkspur search` ran at grid 64, with six times the committee and 22/50 Mbit/s, so that uplinks matter (*scaled down*). With 14 Mbit/s up every member missed, which ranks nothing.
It had time for nine trials, and went from 1,984 ms for the new `ruthless` to 2,180. Most of that came from not dripping samples to members. It also kept strays, six empty requests, `herd_share = 0.25` and junk at three bands.
At full scale that mix, without the junk, was no stronger than `ruthless`.

## Against safety

`crates/verdict/tests/stake_attacks.rs` has a builder that sees the assignment, and withholds the 65 bands that suit it best against the total or against the lead. Honest validators then say "yes" and crash until the count passes.
The count is wrong if 5% of the stake do. These are the least shares in 200 assignments, of which the test keeps six.

| Colluders | Honest validators | Stake that must crash |
|---|---|---|
| 34% in 20,000 keys | 100 | 21.8% |
| 34% in one key, with 32 bands | 2,000 | 36.2% |
| 60% in one key, with every band | 4,000 | **5.8%** |
| 34% in 17 keys, with four bands each | 6,000 | 29.4% |
| 30% in one key, and 30% in 10,000 | 400 | 16.9% |
| 34% in 340 keys | 610, and one with 5% | 7.8% |
| 6,000 equals | 4,000 | 6.3% |

Our first version of the fifth set gave its rich key 32 bands, and then no count passed even with every "yes". The real rule gives such a key all 128. With that rule, 16 sets from equal to `zipf:1.1` pass at 47 to 84% of the stake (derived).

In `staked-churn-victims` the richest collude while a fifth of the set is replaced. In two slots 36 nodes got all their samples, where there were 40 victims, and none was fooled (2,400 validators, seed 9312). The lab gives a newcomer its leaver's stake, so a
validator whose own stake changes was not played.

The fuzz target `streams` bends every answer to a member in ten ways, copies among them, and asks it for pieces. 3,676 random variants of its seeds found nothing. It has not run under libFuzzer.

## Settlement

The contract, the signers and Nitro's reader were read against [the review](settlement-review.md). One break showed in the signers' own harness: [a term without keys](bugs/settlement-1.md) ended the succession.
The anchor is secret only where the last block's hash changes with every block, which is not so on an Arbitrum chain. No forgery was run against the contract beyond its own vectors.

## Not run

- `pings = "massed"`, and a network that duplicates `Streamed`. Both were mended before a run at full scale was free.
- Unasked yeses were read, and met only the turncoat above.
- Colluders in one region, and a withholding builder against 10,000 validators.

## A second check

Another independent check attacked cdf84e4e, in the same way. Each run is one slot at full scale, cut at 4.1 s. A placement changes who the honest members are.

| Added to `ruthless` | Seed | On time | p50; p99 |
|---|---|---|---|
| Nothing | 9701 | 146 of 146 | 2,966; 3,163 |
| Colluders are the nodes nearest the builder | 9701 | 134 of 134 | 3,039; 3,184 |
| They spread until 0.75 s, and vouch to 65% | 9701 | 146 | 3,027; 3,186 |
| They vouch to 70% as soon as they see the header | 9701 | 146 | 2,966; 3,158 |
| Nearest, spreading, vouching to 70%, one hello each, and draining from 1.2 s | 9701 | 134 of 134 | 3,036; **3,253** |
| `favours` | 9701 | **143** of 146 | 2,923; a miss |
| The same, with [the fix](bugs/verdict-40.md) | 9701 | 146 | 2,919; 3,102 |
| With the fix: `favours`, nearest, and 30% of the other mates left out too | 9703 | 154 of 154 | 2,994; 3,190 |

The fix for a burst held at 250 Mbit/s against bulk, small and costly junk: the last member took 1,690 to 1,705 ms, and 1,639 with none (scaled down to grid 64). A burst of 450 ms after the start cost
555 ms in the median. At 50 Mbit/s [it did not hold](bugs/verdict-41.md). No burst was run at full scale.

The vouchers' rings and the counts by stake and by seats were read, and showed no way to a wrong answer within their premises. No new attack on them was run.

A prototype of asking first for common strands met colluders who stay trusted by `tease` and show full bitmaps. The median went from 1,622 to 1,627 ms, and the last member from 1,763 to 1,801 (scaled down to grid 128, one seed).

## A third check

An independent check ran four changes that only their authors had tried as they landed. **It found no broken promise.** All 59 runs are *simulated and scaled down* to grid 64, unless a row says otherwise:
one slot, the measured world, and 5% down where there are colluders. *Before* is cdf84e4e and *after* is 58c59b4d, each with its own adversary, so a difference is not one change's alone.
A cell gives the last honest member's "available" and the last other node's samples, in ms. Both are from `nodes.csv`, and include flooded nodes.

The *staked* network is `staked-poorest` with `nodes = 4000` before scaling. Its junk goes to members from 0.3 to 4 s. The number after a kind of junk is `flood_mbit`, and a buffer is the members' `rmem_max`.

| Change | Attack | Seed | Members | Before | After |
|---|---|---|---|---|---|
| Common strands first (444f8d6a) | `ruthless` that stays trusted by `tease`, with full bitmaps and decoys | 9811 | 19 | 1,620; 2,544 | 1,714; 2,565 |
| | The same | 9812 | 17 | 1,762; 2,636 | 1,765; 2,740 |
| | The same at grid 128, cut at 4.1 s | 9813 | 32 | 1,741; 3,848 | 1,803; 3,103 |
| | `tease`, inverted bitmaps and strays | 9811 | 19 | 1,851; 2,501 | 1,862; 2,518 |
| | Eight pieces of bait, and then a stall | 9811 | 19 | 1,701; 2,554 | 1,617; 2,550 |
| An overrun member sends less (0487ce5b) | Staked, a buffer of 16 KiB, no junk | 9811 | 29 | 1,262; 2,254 | 1,216; 2,264 |
| | The same | 9812 | 28 | 1,195; 2,200 | 1,200; 2,178 |
| | 16 KiB, costly 5 | 9811 | 29 | 1,233; 2,265 | 1,280; 2,281 |
| | The same | 9812 | 28 | 1,210; 2,159 | 1,235; 2,188 |
| | 208 KiB, costly 5 | 9811 | 29 | 1,238; 2,101 | 1,237; 2,030 |
| | 208 KiB, small 15 | 9811 | 29 | 1,571; 2,120 | 1,320; 2,064 |
| | 208 KiB, bulk 25 | 9811 | 29 | 2,926; 2,059 | 1,977; 2,009 |
| | 16 KiB, costly 6, all at five members | 9811 | 29 | 3,109; 2,299 | **one miss**; 2,321 |
| | The same | 9812 | 28 | **one miss**; 2,267 | 3,349; 2,206 |
| | The same | 9813 | 19 | 1,315; 2,079 | 1,306; 2,155 |
| | The same with small junk | 9811 | 29 | **one miss**; 2,260 | **one miss**; 2,253 |
| | 208 KiB, costly 6, all at five members | 9811 | 29 | **one miss**; 2,090 | **one miss**; 2,070 |
| Members' quota of pages (d55bb020) | Six times the committee, and `ruthless` that favours and drains from 0.7 s | 9811 | 106 | 3,463; 3,834 | 2,040; 3,807 |
| | The same with `favour`, bribes and drains alone | 9811 | 106 | 2,199; 3,113 | 2,197; 3,001 |
| | Staked, with the richest playing that | 9811 | 28 | 1,382; 1,895 | 1,352; 1,865 |
| Floods by their share (877d7028), at 50 Mbit/s | [The burst](#junk-at-the-committee), bulk 2 | 9811 | 19 | 3,081; 2,231 | 1,857; 2,224 |
| | Its colluders on crowded hosts, bulk 0.5 for 4 s | 9811 | 19 | 1,886; 2,193 | 1,894; 2,201 |
| | The same | 9812 | 17 | 2,036; 2,229 | 2,023; 2,220 |
| | Crowded hosts, everybody honest | 9811 | 50 | 1,060; 1,390 | 1,060; 1,390 |

- **Each miss** was a member whose downlink the junk filled, so it was not steady. Whether the new rule caused the miss on seed 9811 was not isolated. Seed 9812 went the other way.
- **Two rows end in `checks=fail`** in both versions. The burst leaves no member steady, and the run that was cut has no rebuild.
- **Full bitmaps with `tease`** left the last member 3 to 94 ms later than before, and the median within 3 ms.
- **Withholding.** Eight runs of 58c59b4d had a `victims` builder: two with teasing streams, three staked with junk and 16 KiB, and three on crowded, narrow links with junk. No honest node said "available".
  Only eight victims in all got every sample, so this is thin evidence.

**Not shown.** Nothing ran at full scale. Sockets did overflow, but most members here decide by 1.3 s, which ends the overrun rule, and [none has a rich validator's full load](bugs/stake-3.md).
The junk was not aimed at the richest. The lab has no bitmaps that agree to make just the rare strands seem common.

## A fourth check

An independent check looked for shares of the uplink that no adversary had aimed at. **It broke promise 4 once,** by protocol messages alone: [verdict-43](bugs/verdict-43.md).
Each run is *simulated*, for one slot on the measured world, with 60% `ruthless` and 5% down. It is cut between 3 and 4.1 s, and so has no audit. The protocol is that of 752f4551.

| Added to `ruthless` | Scale | Seed | On time | p50; p99 |
|---|---|---|---|---|
| Nearest the builder, trusted by `tease`, with false bitmaps of every strand | full | 51001 | 144 of 144 | 2,900; 2,995 |
| Nearest, with requests that expire after 55 ms, so that notices queue | full | 51003 | 139 of 139 | 2,684; 2,837 |
| **Turncoats with 100 Mbit/s up, whose members spend all their pings from 0.75 to 1.05 s** | full | 51002 | **118 of 128** | 3,091; a miss |
| Turncoats that keep their pings | grid 128, 400 seats | 1 | 123 of 123 | 1,568; 1,886 |
| The same, with that storm of pings | grid 128, 400 seats | 1 | 123 of 123 | 1,607; 2,453 |

- **False bitmaps** against [common strands](common-strands.md) cost less than plain stalling does on other seeds. Each teasing piece is a real one.
- **Short requests** were a wrong guess. They were meant to delay honest members' notices until those members distrust honest custodians. But such a hoard takes less of each uplink, and the members ended sooner.
- **Every earlier colluder had an honest node's uplink.** No assumption says so, and `up_mbit` now lifts that. The storm was not run at full scale with 25 Mbit/s.

### Against the changes that followed

The storm was played again at full scale, on seed 51002.

| Protocol | On time | p50; p99 |
|---|---|---|
| Paced pongs, and a draft that gave samples 70% of an uplink whenever the next account had had its portion | **11 of 128** | a miss |
| ed0ae3d2, which does so only once every waiting account has | 128 of 128 | 2,949; 3,108 |

The draft's hole was first found by reading: a few colluders take their portions early, and samples then go ahead of all members. The run agrees, since the samples ended early, but did not isolate it.
The second run was cut at 3.62 s, so it does not show that every other node has its samples by the deadline.

**Not run against ed0ae3d2:** a fresh seed, colluders who begin to hoard late or in turns, a flood at a few neighbours on the ring of custodians, and any of these with the loss of `rough`.
The repeat of a lost batch ([verdict-21](bugs/verdict-21.md)) was read. The batches that are due are still a prefix, and a witness keeps its earlier lease, so the limit stands.

### Wrong answers

**The count of seats** had only been read. `colluders_alone_pass_a_count_of_seats_within_its_budget` finds the real count's threshold for each prefix of the seats, and sums the exact chance that colluders reach one.
That is 1.4e-11 to 1.9e-11 for 300 and 400 seats, at 34% and 60% (derived). The rules of the count by stake have not changed since [they were attacked](#against-safety). Both bounds need keys that differ, and a set that repeats one is refused.

**Whether a design could close the wrong answers that are left** was argued again, by reading.

| Bug | Result |
|---|---|
| [custody-1](bugs/custody-1.md) | The argument stands. The member's inputs are the same in both slots, and its uplink cannot carry a full blob to honest nodes in time. |
| [runtime-21](bugs/runtime-21.md), [runtime-47](bugs/runtime-47.md) | The chain could name a key for each run, which lives only in memory. A second run would then be no validator of the open slot. But a restarted node would have no verdict until the chain names its new key, and a copy of a machine's memory would still have the old one. So it too gives up promise 2. |
| [admitted-1](bugs/admitted-1.md), where silence is trusted | **It is a trade, and no impossibility.** The strict count would close it there as it does by default. It cost members their votes on crowded hosts, and in small networks it leaves no room for 15% false deniers. It has not been tried there together with vouchers, which save most of its polls. |
