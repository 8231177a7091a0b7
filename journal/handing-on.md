# A holder hands its blob on

**Problem.** A builder and its colluders can give one member the whole blob, and no other honest node even the header. That member is
right to say "available", and is then the only copy. A reader must find it, and the blob must outlive it.

## Being found

A reader that has run out of other ways sends every member one small request, and whoever answers becomes a source for every column.
Making all 400 members sources from the start would have the fetcher go through them for each of 512 columns, on every round of planning.

A holder has any half of the columns on disk, and works out the rest when it loads them, so a reader need not learn which half. That takes
about 150 MB, and a quarter of a second of the disk's thread (*derived*). Anybody can cause it. So one blob at most is in memory, loads are 3 s
apart, and there is none during a live slot, where the node's own columns would wait behind it.

## Outliving the holder

The holder cannot tell whom it is giving to. A colluder can accept, serve for a minute, and then drop everything, so no check helps. With 35%
honest it takes at least 2.9 copies of the blob to get one to honest nodes. The options, all *derived* for a full blob and 25 Mbit/s:

| Way | What is wrong with it |
|---|---|
| Push to a few custodians unasked, as the old download did | It costs every holder several blobs after every honest slot. |
| Custodians that lack columns ask the committee | After any withheld slot, 3,500 nodes search 400 members. All mates pull the same band, and colluders win the holder's lottery. |
| Offer, and let the custodian's repair pull | Repair rests during live slots, and asks for more whenever the holder is slow: under two copies a minute. |
| The whole blob to a few validators | Four copies all miss one time in six. |
| Single columns, for less variance | Each taker may need the manifest too, which is half as long as a column. |
| **Offer each band to one secretly drawn custodian, push if it accepts, in a fixed number of rounds** | It needs two small messages. |

The taker only gathers proven pairs, from anybody. Bare pairs would be a fifth quicker, but it would have to keep a place for each sender,
and colluders would fill those.

No answer changes the number of rounds, since any answer can be a colluder's. It follows from a bound, and is four at full size. A builder can
commit so that only half of the columns pass, and then every band must arrive. The holder sees that when it loads the blob, and the same bound
gives it more rounds than a band has custodians. After an honest slot nobody accepts, and a holder has sent 512 offers.

**The first version made its rounds once.** To a holder, silence means that nobody is in need, so four seconds of a cut or a flood at the right
moment would have ended the handover for good. It now does it all three times, 24 s and 96 s apart.

## No number of rounds is enough

*This replaces the bound and the three passes above.* An independent check broke them, with one real holder among 10,000 scripted peers
(`stories/handing_on.rs`, *simulated*). Times are from the slot's start, and the holder has a full blob at 11.4 s.

| Attack | Before | The mend | After |
|---|---|---|---|
| Three floods of 5 to 7 s, at the times of the passes (4 MiB) | no column arrives | Rounds go on for five minutes, and only grow rarer. | 25 s |
| 8% loss | 89 of 256 columns | Each round sends 3% more to spare than the last. | 107 s |
| Colluders accept, and a reader asks once a second | 12 of 316 answered, with a blob in every slot | The blob that is being sent has its own place in memory, and goes after readers' cookies. | 298 of 316, with four blobs |
| Colluders also accept the blobs of honest slots | 169 s, with a blob in every slot | A blob whose roll call has passed goes last. | see below |
| The builder spoils the first column, which is the one that a reader asks members for | the holder is never found | The reader draws another in each round. | found |

A pause of a fixed share of the handover's age was tried first. A quarter left a holder with a thin view short of half of the bands after 25 s, and a fifth made 16
rounds after an honest slot. The share is now that of the honest validators in the view.

The starved reader had two causes, and the first mend left 137 of 316. Cookies are sent only on an idle uplink, and a handover never let it idle.

Blobs that were denied cannot be told apart, and share the uplink: with three others it takes 118 s, and with one in every slot it does not end in time.
The stories pass no roll call, so they show that case, and not the gain from the fourth mend.

**Why a full blob takes 56 s,** where 32 MiB are 11 s of the uplink (*derived*): only 37% of those who accept are honest (29 s), proofs and headers add 31%
(38 s), spare pairs and the manifest 15% (44 s), and a band that already has an honest custodian is sent again (50 s). The rest is the pause between rounds and the first load. Only the
proofs could go, and then a taker would have to keep each sender's pairs apart. `one-holder-full`, which has no later slots, passes on three fresh seeds
(*simulated* at full scale, at bd4c01bd).

## Results

*Simulated* at full scale, one seed each. 60% collude and accept every offer, 5% are down, and the holder dies a minute after it has the blob.

| Scenario | The member | A reader, from honest nodes alone |
|---|---|---|
| `one-holder`, 4 MiB | says "available" on `held` | gets the blob |
| `one-holder-full`, 32 MiB | is denied, and confirms | gets the blob |
| Either, with the holder dead before its first offer (*scaled down* to grid 64) | the same | fails, as it must |

## Limits

- **A full blob against 60% takes most of that minute.** A round is 100 MB, or 32 s, and honest custodians have half of the bands after
  about 1.6 rounds. Those runs have no later slots. Hostile ones take a quarter of the uplink, and then it is 70 to 90 s. A flood of readers'
  requests doubles it. With nobody colluding it is 16 s, and a blob that can be held before the deadline takes a fifth as long (all *derived*).
- **False deniers can accept too.** Each holder then sends up to twelve rounds for nothing, with the lowest priority on its uplink.
- **A custodian keeps one header.** If the builder gave it another, it takes the holder's only once the chain has accepted that.
- **Readers look only among the members.** Another node that confirms hands on like them, but is not sought.

## How long a handover takes

A holder cannot tell honest custodians from colluders who accept and keep nothing, so it must send almost five times the blob.

| The holder, against 60% who accept (simulated, one node among 10,000 scripted ones) | Honest custodians have the blob within |
|---|---|
| of 4 MiB | 20 s |
| of a full blob | about a minute, and a third more if hostile slots take a quarter of its uplink (derived) |
| the same, losing 8% of its datagrams, or with three other denied blobs to hand on | 90 s |
| the same, if only half of the columns pass | 90 s in 55 runs of 60, and 141 s at worst, for an honest member to have [a whole copy](bugs/custody-29.md). The custodians follow, minutes later. |
| the same, with a new blob in every slot, if colluders accept all but this one | about ten minutes |
