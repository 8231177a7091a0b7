# A builder outlasts denial by the chain's decisions alone

**Problem.** About 8% of false deniers make the committee refuse every blob that a member cannot fetch whole before the deadline, and they can
keep that up for as long as they like. A blob of 4 MiB passes whatever they say. So a builder has to choose a size for each slot, knowing only
the chain's decisions, and a decision does not say why a slot has no blob: denial and a builder that was away look the same. The targets were three
slots in four accepted through 20 slots of denial, and full blobs back within eight slots of its end.

## The policies

All are in 4275b8c, with the model that ran them (`bundle/policies.rs`). These figures are from that *model*, which has no network in it: a denied slot
is accepted only if its blob is at most an eighth full, and builders take turns. *Accepted* is out of 20 denied slots, with 1, 4, 7 and 50 builders.
*Back* is the worst number of slots until a full blob. The last three columns have no denial. They give the share of the full capacity that is left, and in
brackets the mean wait in slots under bursts that average 40% of it.

| Keep blobs small | Accepted | Back | 2% of slots missed | 10% missed | One builder of four down |
|---|---|---|---|---|---|
| never | 0 | 1 | 0.98 (0.15) | 0.90 (0.31) | 0.75 (0.54) |
| for six of my turns after my own failure | 17, 16, 13, 0 | 43 | 0.88 (0.31) | 0.54 (2.7) | 0.75 (0.54) |
| for six slots after my own failure | 17, 8, 0, 0 | 7 | 0.98 (0.15) | 0.90 (0.31) | 0.75 (0.54) |
| for six slots after anybody's failure | 17 | 7 | 0.88 (0.79) | 0.53 (8.4) | **0.09** (unbounded) |
| the same, backing off: 1, 2, 4, 6 slots | 15 | 7 | 0.96 (0.21) | 0.73 (2.5) | **0.09** (unbounded) |
| the same: 1, then 6 | 16 | 7 | 0.95 (0.27) | 0.66 (4.0) | **0.09** (unbounded) |
| 1 then 6, but not for a builder's second miss in a row | 16, 16, **14**, 16 | 7 | 0.95 (0.27) | 0.69 (3.3) | 0.75 (0.54) |
| 1 then 6, but not from a builder's third miss in a row (built first) | 16, 16, 15, 16 | 7 | 0.95 (0.27) | 0.66 (4.0) | 0.75 (0.55) |

- **A builder's own failures are not enough.** That was the first guess, and it is right with one builder, which is all that a devnet has by default. With 50
  taking turns, each finds out for itself and the chain stalls for a whole round.
- **Anybody's failures are too many.** One crashed builder in four then holds the chain at a tenth of its capacity for good, which is worse than having no policy.
- **So a builder that keeps missing its slots, while the slot before succeeds, is taken for down.** Without the second condition, an outage that every
  builder has failed in would excuse them all, and denial after it would never be noticed.
- **Three misses and not two,** because with seven builders the trial of a full blob falls on the same one each time. It then looks down, and the next builder
  loses a slot too. That still happens, but a third as often: 319 of 400 slots are accepted with seven builders, and 342 otherwise.
- **Doubling the pause** is a little cheaper when builders are flaky, and meets the target with nothing to spare.

## That choice could be broken

The model only had deniers who strike every full blob. An independent check let them choose. With ten builders in turn, six of them colluding, they deny one
honest builder until it is taken for down, and then the next. Nobody pauses for a builder that is down, *not even that builder*, so no honest blob
was accepted from slot 118 to slot 5,000. The wrong guess was a sentence in the code: "denial strikes every builder".

The mend is that a builder's own failure always makes its own next blob small. *Picked off* is the share of the honest builders' slots that are accepted
under that attack, and the other columns are as above, with four builders in the last two (*model*).

| Besides the pause of 1, then 6 | Picked off | Accepted | Back | 10% missed | One of four down |
|---|---|---|---|---|---|
| down from the third miss, if the slot before succeeded | **0** | 16, 16, 15, 16 | 7 | 0.66 | 0.75 |
| the same, and small after my own failure | 0.67 | 16 | 8 | 0.63 | 0.75 |
| small after my own failure, and nobody is taken for down | 0.67 | 16 | 8 | 0.63 | **0.09** |
| **small after my own failure, and down from the second miss** | 0.67 | 16 | 8 | 0.66 | 0.75 |

- **The first mend** (2a09f655) added a case: a builder that had been taken for down kept its own next six blobs small. Deniers could still take three of
  its turns in a row.
- **Taking nobody for down** is the least code, but then one crashed builder does all the harm of denial, with no attacker.
- **The new rule turns the old guess into a deduction.** A blob that follows a failure is small, so a second miss in a row is no denial. The count
  of three went, and so did the condition on the slot before: after an outage every builder's next blob is small, and its success clears it.
- **It costs** a round of small blobs after an outage of all builders, and one more slot until full blobs are back.
- A builder remembers its own last slot however old it is, or one whose turns are over an hour apart could still be shut out.

The policy is a function of the decisions. A restarted builder is given the last hour's again, so a restart costs it one turn at most.

## Payloads that do not fit

| Option | Verdict |
|---|---|
| All wait | A long pause is 72 s and a client's patience 64 s, so most would wait in vain. Meanwhile they fill the gateway's room, and make its queue look stuck, so that small puts are refused. |
| All are refused | One missed slot would then cost refusals, where it used to cost only a wait. |
| **Wait if a full blob is due within two slots, and otherwise 503 at once** | Built. One that is already waiting keeps its place, behind all that fit. |

The gateway passes on the builder's refusal only for a new put, as it does when the queue is full, so a dishonest builder cannot end the puts that wait.

## What it does not do

- Denial still takes seven eighths of the capacity, and locks out any payload that is larger than a small blob.
- Deniers who choose their slots can take every second turn of one builder.
- A dishonest builder can start a pause by leaving slots empty. Deniers can do as much already.
- Where decisions come late, every full blob that is published before the first failure is known fails too.

## Measured

*Real*, on loopback and scaled down, with `tests/outlasting-denial --slots 20`: 256 processes on three cores of a busy machine, blobs of 128 KiB of which members can hold
an eighth, and 60% denying. One client always had a nearly full blob to put, and three had small payloads.

| | |
|---|---|
| Denied slots that were accepted with data in them | 16 of 20 |
| The first full blob after the denial | in the next slot, which was luck; the worst case is the eighth |
| Confirmed puts that read back | all 128 |
| Small puts that were refused | none |
| Tries of the large put that got a 503 | 34 at once, and 2 when their patience ended |

Three of the four empty slots were trials of a full blob. In the fourth, the committee of 32 had only six honest members, one short of the devnet's quorum.

The first run showed no denial at all. The lab's deniers voted "available", as the honest node inside each told them to, and their votes alone made the devnet's quorum.
They now abstain.
