# Members hold the blob, and confirm it

**Problem.** The roll call left two limits. False deniers could stall the chain for as long as they liked, and a member that
trusted silence could be fooled through its link without ever finding out. The old way out, `on_denial = "download"`, fetched 16
columns, and so let a coalition fool a few dozen members. A home downlink carries 4 MiB before the deadline and 32 MiB before the
slot ends. What a member has whole needs nobody's word.

Figures are *simulated* at full scale on one seed, or are from the *bench*: `fetch/throughput_tests.rs`, which runs the real fetcher
against scripted custodians, 65% of them useless, with only the asker's 50 Mbit/s as a limit. Each is the slowest of two or three runs.

## Any half of the columns

The reader's plan asks for the data columns, notices a stall, and then widens. A colluder who drips keeps it from noticing. A
download has no need of certain columns, so it wants **all 512 from the start**, band by band in a secret order, and stops at 256.
The fetcher gives the link to the first goals that can use it, and a dead or slow band is overtaken with no rule to say so. The one
change to the fetcher was to keep its goals in the order in which they were wanted. Nothing is decoded, because any half is the blob.
With nobody feeding it, a member took in 33,200 pairs for the 32,256 that it needed.

Columns go to a draft file as they pass, and the file gets its name when it is whole and synced. Keeping them until the end would be
less code, but takes 74 MB for a blob of any length, in each of 400 simulated members. The named file is also the record that the slot was
confirmed, so the verdict log is untouched, and "unconfirmed" needs no record.

## Proven pairs, though bare ones are a fifth smaller

The plan was bare pairs, to bring a full blob from 11 s to 9. Both are in `fd738ac`. Bare ones gave way to proofs at the first spoilt column.

| Colluders (*bench*) | 4 MiB proven | bare | 32 MiB proven | bare |
|---|---|---|---|---|
| keep silent | 1.23 s | **1.03** | 7.63 | **6.22** |
| send wrong pairs at once | **1.26** | 1.33 | **7.59** | 7.82 |
| send wrong pairs from 500 ms on | **1.26** | 1.41 | **7.59** | 7.88 |
| send wrong pairs, and then late ones | **1.31** | 1.47 | **9.18** | 9.71 |

The adversary picks the row, so bare pairs only add a rule and lose time. Fetching each column from one peer would name the cheat, but a
colluder in each band could still spoil one column, which is more than the proofs cost (*derived*). The 11 s had another cause: the old
download took only 80% of the link.

## What to stake on a stranger

Feeding slowly, in part or wrongly costs a member little, because a request has a fixed time, and the link that was booked for it is
handed back. **The best attack is to send everything, 900 ms late.** By then other pairs have taken their place, so they are junk that
the member asked for.

| Trials in a band, first window, slack (*bench*) | silent | half | late after its trial | late after 32 pairs |
|---|---|---|---|---|
| 12, 48 pairs, 45 ms: a reader's | 7.73 s | 8.30 | 11.99 | 10.41 |
| 6, 48, 45 | 7.72 | 8.30 | 12.03 | 10.84 |
| 6, 16, 45 | 7.71 | 8.14 | 9.78 | 9.62 |
| 6, 16, 200 | 7.80 | 8.62 | 9.54 | 9.82 |
| 6, 8, 200 | 7.74 | 8.22 | 8.70 | 9.29 |

We took 6, 8 and 170 ms. The slack is for honest custodians with other members in their queues. With their answers 130 ms late, 4 MiB
against late colluders took 2.37 s at 45 ms and 1.98 s at 200. No setting ends this attack, since colluders can send the same junk
unasked. **If all 60% play it, a full blob takes over 9 s, and some members miss the slot's end.** They are then unconfirmed, which is safe.

*The stake has since become [smaller still](a-smaller-archive.md#members-that-were-unconfirmed-at-12-s).*

## Who is served

Colluders have 240 of the 400 seats. The old download's lottery went by bytes asked, which they would win. Now a custodian owes a member
half of its band, only if it is one of that member's six assigned servers there, and serves first the member that has claimed least.
Colluding members can then claim about 6 MB of a custodian for a full blob, and 0.8 MB for one that can be held (*derived*). The rest
of what anybody asks goes to the readers' lottery.

| 4 MiB, 30% `deny` and 30% `worst`, 5% down | Committee on time | p50, p99 (ms) |
|---|---|---|
| Start at 1,200 ms, windows of 16, slack of 45 ms; all 60% feed late and hoard | 94.7% | 3,402, miss |
| Start at 900 ms, windows of 8, slack of 170 ms; `worst` feeds late and hoards | all | 2,735, 2,988 |

The first guess, 1,200 ms, came from a full blob's count. With 0.15 of the capacity a healthy committee has passed by 690 ms (*scaled
down* to grid 128), so nothing is fetched.

## The second that went missing

The first confirmations took 8.7 s where the bench took 7.7, and we looked for waste. There was none. A trace showed that **nothing arrived
before 3.5 s**: colluders' samples filled every uplink, and both a member's requests and their answers came last.

| `confirmed`, slot 0 | p50, p99 (ms) | Never |
|---|---|---|
| Served last, 96% of the downlink | 11,194, 11,909 | 1 of 141 |
| Requests early, answers with 15% of the uplink, 99% of the downlink; `worst` now feeds late and hoards | 11,053, 11,333 | 0 |

## Where the code and the specification differed

An independent check found three differences by reading.

- **One failed read ended a holder's service** until its next start. A sole holder could so lose a blob to one I/O error. Now only a file that is missing
  or damaged ends it. It also ends when the chain accepts another header, which loses nothing, and the specification now says so.
- **The store and the cache compared headers with their signatures.** A builder can sign one commitment twice. Lines that were repaired under the second
  signature then replaced the rest of their band, which the node still counted as held. Both now compare IDs.
- **A live slot drops pages under a second signature,** and still does. To take them unchecked would have honest nodes relay anybody's false signature,
  and to check them would cost a signature for each page. A builder gains nothing that withholding would not give it, so the specification now allows this.

## What was left out

- **A download that a count overtakes is not cancelled.** It is short, and every "confirming" then has an outcome.
- **Nodes outside the committee do not hold before the deadline.** Ten thousand downloads would be 40 GB for 4 MiB. Under mass denial
  they say "unavailable", and can ask to confirm.
- **A blob that can be held forgoes silence,** because its download fills the link. So the limit is low enough to win against the
  attacks above, and is not the most that the link could carry.

## Results

*Simulated* at full scale with the scenarios' own seeds, on `6f666f3` less the last few commits to the roll call.

| Run | Slots | Result |
|---|---|---|
| `deny-most-small` | the first | all on time on `held`; p99 2,307 ms |
| The same, `--silence ignore` | 3 | all on time; p99 2,280 ms, and 2,349 in the slot of 4 MiB |
| The same with 6 MiB, and the limit raised by half | 1 | all on time; p99 3,037 ms |
| `confirmed` | 2 | all 290 members confirm; p99 11,431 and 11,385 ms |
| Its second slot, with confirmation and without | | the committee's p99 is 2,719 and 2,717 ms |
| `closed-port` | 1 | 109 members are fooled, and none confirms |
| `hostile-worst` | 1 | all on time, p99 2,753 ms; **29 of 142 are unconfirmed at 12 s** |

The largest blob that members try to hold is 4.33 MB. 6 MiB would pass against deniers alone, but `worst` adds 0.7 s to 4 MiB, and there is
no silence to fall back on.
