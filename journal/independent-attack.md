# An independent attack

**Problem.** The lab's adversaries were written together with the protocol, and share its blind spots. So the protocol is attacked
independently, with a free hand, and afresh until a round breaks no promise.

## Round one

It began at 75a6891, and **broke promise 1b.** The rule's arithmetic held. Every hole in 1b was in what the rule takes for granted:
that a denier's "not yet" leaves, and that a denier knows its listener. Figures are simulated, with one seed each, 60% colluding and
5% crashed, unless they say otherwise. The fixes are in 4a39b17, and each has a test that failed before it.

### What broke

| Attack | How it was shown | The fix |
|---|---|---|
| **Lurkers.** A node parks four answers for a validator whose address is not proven, and sent them before all else once it was. A fifth of the validators hide from all but the committee, ask for old pages, and all echo at 2 s. The deniers' uplinks then carry no "not yet". | `attack-lurkers` **fooled 8 of 8 victims at full scale**, and 1 of 1 at grid 64. With an honest builder, lurkers took the committee's p99 to 3,177 ms, and 4% of all honest nodes were on time (grid 128). | Parked answers share the tenth of the uplink that challenges have. Nobody is fooled at grid 64 or 128, and the honest slot takes 2,247 ms with everybody on time. `rough` is unchanged at grid 64. |
| **A slot behind.** Slots took turns on the uplink, oldest first. A node whose clock is a slot slow, which H allows, still has the last slot live, and requests for its samples held up the new slot's "not yet". | A story, `a_custodian_whose_clock_is_a_slot_behind_…`. No victim was simulated. | Every slot's "not yet" goes before any slot's other messages. |
| **A birthday search on the echo.** An echo was the cookie XOR 64 bits of a hash of two addresses. A third party chooses one address at each end, so it needs only a collision. A newcomer then counts on a peer that has never heard of it. | Two addresses in one IPv6 /64 took 1.2e10 hashes and 126 s on one core (real). They are in the story `nor_does_one_that_has_searched_…`. | The cookie is hashed with the addresses, so a search takes 2^64 hashes within two slots. |
| **A cancelled echo.** A peer's datagram, passed on from another address, replaced the echo that was waiting for that peer. Again only one of the two knows the other. | A story, `a_peers_datagram_that_a_third_party_passes_on_…`. It needs a queue of challenges, which colluders can make. | Nothing displaces a step for a proven address. |
| **A displaced proof.** A builder publishes a confirmed payload again, in a spoilt column. A gateway that archives everything then pointed the payload's digest at that copy, so its Keccak commitment had no proof for good. Gets still worked. | A unit test in `gateway/retrieval/blobs.rs`. | A copy without a proof is indexed only if there is no other. |

The third and fourth let an attacker make assumption E false. The fifth broke a gateway's promise, and none of the five in the README.

**Not fixed: witnesses that are not told of the slot.** H said that a right clock is enough. But a node cannot speak in a slot that
its chain has not announced. With the announcement kept from 85% of the honest nodes (`[chain] share = 0.85`, `dropped = 1.0`, none
crashed), 14 of 20 victims were fooled at grid 64. That is the four seeds of ten in which the builder itself was told. To a
victim this looks just like an honest slot with silent colluders. Such nodes could answer polls with "not yet", but a flood would
undo that, and every slow client would count as a denier. So [the promises](../docs/guarantees.md) now count them as down.

### What held

| Attack | How it was run | Result |
|---|---|---|
| Two blobs, each to half of the nodes | `attack-equivocation`, full scale, before the fixes | Nobody said "available". It is a weak attack: nobody got its samples either. |
| One header for the victims, and a second blob for every other band, so that the noes stop | `attack-decoy`, grids 64 and 256. Full scale was stopped at 22 GB. | Nobody was fooled. At grid 256 all 8 victims had said "unavailable" by 2.2 s. |
| A view of all colluders, a fifth of the honest, and as many stale entries as nodes | `attack-poisoned-view`, full scale, before the fixes | All 32 victims got their samples, and none was fooled. |
| Keys ground into 8 bands for a known randomness | `attack-ground-keys`, full scale | All 16 victims got their samples, and none was fooled. In the next slot the committee's p99 was 2,383 ms. When *every* colluder ground its key, no victim got its samples, so only half do. |
| The same against an honest builder, which is outside assumption C | Liars in 2 and in 8 of 32 bands, grid 128. Full scale was stopped at 22 GB. | The committee was on time, with a p99 of 2,732 and 3,030 ms against 2,288. Of all honest nodes 91% and 99% were. |
| Colluders that leave the set and go on voting | `churn-victims`: two slots at full scale, three at grid 128 | Nobody was fooled. |
| The whole set replaced before every slot | `churn-liar` with `share = 1.0`, three slots, grid 64 | Everybody was on time, and every audit and read passed. |
| Cuts in and out of step with the lap | Ten variants of `attack-cut-in-step`: 600 to 5,000 validators, cut for an eighth to seven eighths of half a lap to two laps | Nobody was fooled. Between 1 and 8 of the 8 victims got their samples. |
| Late yeses, to trip the backoff | Turncoats with `late_yes = 1.0`, grid 256 | All honest nodes' p99 *fell*, from 3,413 to 2,871 ms. |
| Wrong bytes, a false 404 or a forged proof from the archive: digests listed twice or falsely, tables that overrun, skipped slots, ground randomness in a proof | By reading. `tests/archive` damages objects and proofs on loopback. | Nothing beyond what [rollups.md](../docs/rollups.md) and the specification admit. |
| Crashing the deniers with signed nonsense: mixed layouts, strands out of range, a second signature | By reading | Each is refused before it reaches an assertion. |

None of these is slower for the committee than `worst`, so that is unchanged.

### Left alone

- A view is fixed when the node's own client announces the slot. If that is late, colluders have known the bands for longer, and
  could have chosen whom it met. E now says so. It was not simulated.
- For an hour, a gateway that has not archived a payload tries its newest copy first. A spoilt copy then costs a 503 for the proof of a
  Keccak commitment. Generic commitments are not affected.
- Grinding IDs against discv5's table was not tried. A view that it thins is safe, and stalls that node.
- `attack-lurkers` took 61 GB at full scale. It ran there again at 52e69f7, with a fresh seed, and fooled nobody.

## Round two

It began at 2e7fd42, and **broke promise 1b for networks with wide bands, on slow cores.** It found no break at full size. It was
short: one attack was run, and the rest were read.

### What broke: all deniers busy at once

A node decoded and checked its band on the packet path, and said nothing meanwhile. The builder chooses that moment. It gives every
withheld band all its pieces but one, with a spoilt last column, and times each custodian's last piece so that their silences reach one
victim together. Each "not yet" is only late, and none is lost, so F allowed it. The colluders' answers keep the victim's exposure running.

A lane took 2.7 ms on one core (real). The shortest window is a member's, with a full view:

| Validators | Lanes in a band | Stall | Shortest window at `colluders_max` 0.6 | 0.34 | 0.1 |
|---|---|---|---|---|---|
| 511 | 32 | 85 ms | 226 ms | 114 ms | 78 ms |
| 1,023 | 16 | 43 ms | 130 ms | 67 ms | 46 ms |
| 2,047 | 8 | 21 ms | 86 ms | 45 ms | 32 ms |
| 10,000 | 1 | 3 ms | 92 ms | 49 ms | 34 ms |

`attack-stall` has 511 validators. The simulator charges only 38 ms for their band, which is under half of the real cost, so its costs
of decoding were multiplied by hand for these runs. Each has one seed, and aims at one victim.

| Grid | Colluders | Stall | Fooled before | Fooled after |
|---|---|---|---|---|
| 512 | 10% | 84 ms, as measured | 0 | not run |
| 512 | 10% | 152 ms | **4** | not run |
| 64 | 10% | 120 ms | **2** | 0 |
| 64 | 10% | 150 ms | **1** | not run |
| 64 | 34% | 200 ms | **1** | 0 |
| 64 | 60% | 340 ms | **2** | 0 |

So it took cores 1.4 to 4 times slower than ours, or as busy. No assumption ruled those out.

**The fix.** Where there is a roll call and a band has more than one lane, it is decoded on the workers (`spread/rebuild.rs`). Other
networks do as before: `hostile-worst` and `few-64` have the same trace hash at grid 64. `few-300` at grid 128 went from 945 to 942 ms (simulated), and 260 real
processes with four lanes a band passed at grid 64. Longer windows would have cost every slot, and
rested on the speed of a core. With the simulator's own costs the scenario passes without the fix, so the test that guards it is the story
`a_custodian_of_a_wide_band_goes_on_saying_not_yet_while_it_decodes`.

### What held

| Attack | How | Result |
|---|---|---|
| `attack-equivocation` at grid 32, where 210 nodes say "available" | Run | No break. All name one header, and its blob was rebuilt. The other 9 honest nodes did not. A rival header is not passed on, so few saw the second. The scenario's `none_available` asks more than 1b does, and the promises now say so. |
| A rival header that slips between a tally and the pass, jobs that end out of order, a forgery that uses up an honest peer's check | Read | The pass waits for every header before its tally, a rival is acted on first, and each peer has its own check. |
| Rivals that a member misses at 2,800 polls a second, or in a break in its polls | Read, and worked out | 1,340 deniers show 32.4 in 92 ms, and the budget needs 32.2. A break suspends the window for a round trip. |
| Round one's echo, passed on or reflected; parked answers; slots that overlap | Read | No way was found to come between two validators, or to take more than a tenth of the uplink. |
| Other work that a builder can time: the manifest, strands, signatures of batches | Read | Each is small, and the event loop sends between them. They were not timed. |
| A denier silenced through its disk, or a change of the set; panics from signed lengths, layouts and indexes | Read | Nothing was found. |
| A put that is confirmed after a skipped slot (e700402) | A new unit test | It is indexed under the slot that has it. |

Poisoned views and ground keys were read only, and no new means was found.

### Left alone

- **An eavesdropper can move noes** (derived, not run). A third party can pass challenges back and forth between a denier and a victim, until the
  denier's share of the replay filter is used up. A copy of its "not yet" from the lap before, sent 156 ms early, then counts in place of
  the true one. That leaves a gap longer than a window. It needs a tap on the victim's link, and an attacker who can delay datagrams
  needs no replay. F excluded neither, and now excludes both.
- The simulator's costs of `Decode` and `BuildLine` are under half of what a spread of pieces and the fingerprints take: 1.2 ms a lane against 2.7.
- The event loop does not send while every single datagram takes it over 2 ms. No run of such datagrams was found.

## Round three

It began at e404b25, and **broke promise 2 for networks of fewer than 256 validators.** It found no break at full size, and one near
miss of promise 4. Most of its time went to promises 2, 4 and 5. Figures are simulated, with one seed each, unless they say otherwise.

### What broke: a verdict behind the decoding

Round two moved decoding to the workers only where there is a roll call. A smaller network still did it on the packet path, where no
timer runs, and there a node decodes the whole blob: 150 ms in the simulator, and 270 to 360 ms in real processes. A member gives up 450 ms before
the deadline, of which its sync may take 400. A builder need only be late enough that the decoding begins just before then.

| Full blob | Verdicts on disk, before | After |
|---|---|---|
| `attack-late-decode`: 8 validators, syncs of 390 ms, builder 2.8 s late | **4,032 to 4,049 ms** | 3,941 to 3,944 |
| The same, 2.75 s late | 3,976 to 3,995 | not run |
| *Real*, 3 validators, 220 ms added to each sync, 2.8 s late | **3,983, 4,014 and 4,033** | 3,772 to 3,778 |
| *Real*, 150 ms added | 3,913 to 3,976 | not run |

Four runs in which the decoding fell at other moments passed. Every verdict in the table is "unavailable", which is also how a chain reads a missing vote.

**The fix.** Every band of more than one lane is decoded on the workers. `full-blob`, `handful` and `few-64` (grid 128) have the same p99 as
before, and `hostile-worst` (grid 64) the same trace hash. The story `a_node_that_keeps_the_whole_blob_…` failed before it.

### A near miss: good disks that look slow

A node widens its margin before the deadline to twice its slowest sync, and took a sync that was still running when the slot ended for a
hung disk. The builder chooses when that sync begins. `attack-last-page` holds back one page of the manifest until 12 ms before the end,
and about nine in ten of its targets were caught. Two slots later they give up at 3.0 s in place of 3.55, under whichever builder has that slot.
That breaks promise 4 if more than 1% of the members need longer, so we looked for the slowest slot. All rows have `worst`, a builder
in Sydney, and views that have every colluder.

| Honest nodes known | Also | Grid | Last member, ms | Members after 3.0 s |
|---|---|---|---|---|
| 70% | a storm of polls at 13 bands | 512 | 2,976 | 0 of 135 |
| 70% | slow disks (p99 200 ms) | 256 | 3,019 | 1 of 67 |
| 70% | slow disks, a light storm at 20 bands | 256 | 2,999 | 0 of 67 |
| 60% | slow disks | 256 | 3,112 | 2 of 67 |
| 70%, 60%, 50% | slow disks, **after the attack**, two slots each | 256 | 2,867 to 2,992 | none missed |

So two slots would have missed after this attack, and the six that followed it did not. The second row was stopped at 15 GB at full scale.
Since 52e69f7 a running sync counts only for its time so far (`LiveSlot::slowest_sync`); a hung disk still
gets the widest margin. With it, the run at 60% had the same times for the committee, and 179 other nodes late in place of 231 in its last slot.

### What held

| Attack | How | Result |
|---|---|---|
| Damaged copies of every datagram, with valid MACs, from most validators and then from the builder too | `stories/mischief.rs`: five shapes of network, through the rows' completion. With 20 seeds it sent 1.8 million. | No panic, with debug assertions on. With an honest builder, no verdict or line was lost. |
| Pieces signed for another length of blob than the header's | The same file, at one, two and four bands | "Bad encoding", and no panic on a worker. |
| `worst` with thin views, a distant builder, herding, a page burst, drains, favouritism, storms, or a pulse of junk that makes custodians show their headers unasked | Eight mixes at grid 128 | Every steady member was on time. The p99 was 2,036 to 2,564 ms, against 2,326 for `worst` alone. |
| `worst` with a storm of polls at 13 bands | Full scale | On time, with a p99 of 2,749 ms, and so were all other honest nodes. The storm takes over half of those downlinks (derived), so it does not join `worst`. |
| Yeses that trickle, against the listeners' `last_chance` | `slow` with delays of up to 1.2 s on everything, grid 64 | Everybody was on time. It only brings polls forward, and no limit of the rule depends on it. |
| Round two's fix, with one worker that is also sent forged headers | `attack-stall` with two cores, 511 validators on grid 64 | Nobody was fooled. |
| Wrong cells and squatters together, while 5% restore wiped disks | Grid 64. Again at grid 32, with half of the set replaced before every slot, so that most of an old slot's custodians have left. | Every audit passed. |
| A second verdict by way of the network; a rival header's lines saved over the accepted ones; repairs held open by a trickle of cells | Read | Nothing was found. |

Ground keys and the gateway's archive were not attacked again.

### Left alone

- **Promise 5 claimed too much of a dishonest builder.** With about 8 of 128 columns spoilt, 23 of 36 members said "available", rightly, since the blob was rebuilt.
  But 751 of 876 custodians could not hold all their lines. The promises named only rows that disagree, and now name columns too.
- With thin views, a distant builder and a storm (the first row above), only 42% of all honest nodes were on time. Promise 4 is about the committee.
- Victims outside the committee, with clocks 300 ms off, were not fooled at grid 64. That shows little, since only three got their samples.
- A builder can sign one commitment twice. The store and the cache compare whole headers, so a band that is repaired in two parts, under
  both signatures, loses its first part until the scrubber finds that (read, not run).
