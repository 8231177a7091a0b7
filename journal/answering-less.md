# Answering less

**Problem.** Most of what honest nodes send in a hostile slot answers colluders, who claim all that they are owed. On a chain that
assumes a third, that was 53 of 65 million datagrams by 4.1 s (`bft`, simulated at full size). Real hosts pay by the datagram. The aims were
30 million there, and 42 in `hostile-ruthless`, with no slower verdict and no loss of other nodes' samples.

The lab could not say who sent what to whom, so the first step was a census. `summary.json` has it as `datagrams_by_kind`.

## Results

**Both aims were missed.** These are honest nodes' datagrams in millions, simulated at full size. Each is one run on one seed, so none is a headline.

| | Before | After | Members' p99, ms | Honest nodes with their samples |
|---|---|---|---|---|
| `bft` by the deadline, seed 9101 | 64.7 by 4.1 s, in an earlier trial on seed 1 | 33.4 | 1,363 | all |
| `bft`, the whole slot | not run | 42.2 | | |
| `hostile-ruthless` by 4.1 s, seed 1 | 48.4 | 45.1 | 2,948 before, 2,925 after | all, before and after |

On one seed at grid 64, `bft` has a p99 of 1,241 ms before and 1,234 after. Each rule acts on its own kinds of datagram, so the census tells them apart:

| To colluders, in `bft` | The earlier trial, by 4.1 s | Now, by the deadline | Now, in the whole slot |
|---|---|---|---|
| Streamed pieces | 22.6 | 0.4 | 0.4 |
| Samples' cells | 10.8 | 6.8 | 6.8 |
| Spreading and repair | 8.0 | 5.7 | 5.7 |
| Pings and pongs | 2.5 | 0.2 | 0.2 |
| Downloaded cells | 6.1 | 5.8 | 13.0 |

In `hostile-ruthless` only the lottery applies, and pongs to colluders fall from 3.9 to 0.3. What keeps `bft` above 30 is the blob that each colluding member downloads. An honest
member that confirms blobs asks for just the same.

## The rules

All are in version 2 only.

| Rule | Why an honest node loses nothing |
|---|---|
| Where the honest make a count by themselves, a custodian whose own count has passed gives all streams together what it owes one member. | Every steady honest member counts too. |
| A member may ping about 380 custodians, drawn by a public lottery and by weight. It had 5,900. | It needs 128, and draws those in secret. A view of a third still has enough. |
| The custodians that owe samples, the assigned servers and the loan to a mate shrink by 35% over the share that is honest and up: 32 to 19, 6 to 4 and 32 to 19 if a third collude. | As many of them work as against 60%. |

Quotas shrink only among thousands of equals. Where validators have duties a band has few custodians, and an asker may need them all. They shrink no
further below a third, since such a chain still has outages.

## The attacks

**Spurning.** Colluders say "yes" to everybody but some honest members. Every custodian's count then passes early, and colluding members take
the ration. `attack-spurned` plays that. Within the chain's assumption it gains nothing, because the spurned count the honest alone.

Beyond that assumption it works, and **this is the rule's price.** With 30% down as well, on downlinks of 250 Mbit/s, 99% of the members were on time in version 1, where
the spurned stream the blob. In version 2 67% were, which is the share that was not spurned (simulated, scaled down to 1,250 nodes with 320 seats, one run each).

No custodian can tell such a member from a colluder that claims to be one: it sees the same yeses and the same requests. So a rule that rescues the
first streams a blob to each of the second. The ration is the compromise. It costs 0.4 million datagrams (derived), and it rescues a member whose count fails by
accident while nobody attacks, which `a_member_that_hears_no_yes_is_still_streamed_the_blob` shows.

**Pings.** Hoarders and ping storms now aim only where the lottery lets them, and send empty requests elsewhere. The lottery also tells colluders which 130 honest
custodians may be a member's landmarks. Flooding those would make the member see a queue, but costs 130 times as much as flooding the member (derived).

**Quotas.** `spends_quota`, `spends_rows`, `hoards_ms` and `drains` claim whatever the new numbers allow.

## What lost

| Trial | Result |
|---|---|
| No streams at all after the count | A member whose yeses are lost, or whose view is thin, would have no ground. The ration keeps that for 0.4 million. |
| 15 servers of samples, which keeps the odds of the 32 against 60% | It would save 1 million more (derived). But about one slot in 230 would then have an asker with no honest server, where none had. With 19 it is one in 10,000 (both derived). |
| Downloads wait for the deadline | An earlier trial saved 4.8 million by 4.1 s, and none in the slot. It was not built. |
| Samples are refused from the fourth working custodian on | In that trial 1% of the other nodes had their samples, since colluders who bribe pass for working. |
| A public lottery for the bands in which a node may ask | Colluders claim 128 bands where an honest node asks in 75. But a builder would learn where a victim has no sample. Not built. |

## What bounds `hostile-ruthless`

Every honest uplink is full, so what is refused to one kind goes to hoarded pieces. Those take 11.8 million, which is 3.6 times an even share of each lane,
where an honest member needs 2.9 (derived). A lower quota would starve honest members first. Samples' cells for colluders take 10.4 million. Fewer servers would make
[verdict-42](bugs/verdict-42.md) more frequent, and curing that needs 40 servers, or 2 million more. So that bug and this aim pull against each other, and neither moved.
