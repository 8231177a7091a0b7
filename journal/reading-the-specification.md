# Reading the specification as a validator's author

**The problem.** [The light client](second-implementation.md) tested only the chapters that a reader needs, and rules of the live slot
have since been [deleted, brought back](deletions.md) and replaced. So an independent check read `spec/` alone, and wrote down all that
it would lack to write a validator that works with ours and is on time against 60%. Only then did it open the code.

**The result.** No layout or formula that it compared with the code was wrong. But the pages described each part alone, and a validator
that kept every rule could still have been late. The list had 35 entries, which fall into these.

| Gap | How it was closed |
|---|---|
| No timeline, no origin for times, no links assumed. "Live", "current" and a slot's end were used and never defined. | [A new chapter](../spec/slot.md) |
| The order on the uplink was in fragments in four chapters. | One list, in that chapter |
| The budgets that peers enforce were scattered, and it was not said whether going over one is punished. | One table. It is not, but for a bad signature. |
| Nothing said that peers must be met before the slot, or how many, or how ours are found. | "Before a slot", with the discv5 record |
| How many custodians to ask for a sample, and when, had no number. Against 60% that decides the deadline. | [Whom to ask, and when](../spec/verdict.md#whom-to-ask-and-when) |
| Whether asking again helps | It does not: a repeated `Ask` uses up the quota, and only the first `Poll` and `Subscribe` count. |
| Other nodes' safety rests on a witness noticing a "full" downlink, which was not defined. | Defined, with our gauge as tuning |
| What a distributor does with `slack_ms`; when `Done` is sent, and what it ends; the pace of repair | Each is in [seeding](../spec/seeding.md) |
| Whether a verdict waits for the node's own columns, and a member's "yes" for its samples | Neither does, where there is a roll call. |
| Whether a second header is passed on; what a witness does with a stranger's `Subscribe` or `Ping` | It is not; it drops them. |

**What the pages said and the code does not do.**

- A `Greet`'s recipient "learns the address from the envelope". It starts an exchange of hellos, as the chapter on addresses requires.
- Nodes outside the committee subscribe "between 0.2 and 1.85 s". They take 1.65 s from their header, which a subscription names.
- A mate is lent 32 "for each lane". Pieces and pages share that, so at full size it is 32 in all.
- Every strand gets 14 or 20 rounds. A spare one gets 5.
- A validator does all its duties in a slot without a verdict. One that starts in mid-slot leaves that slot out.
- Pairs for members go before the samples of other nodes. They also go before members' samples, but for each one's first.
- Left over from deleted rules: the domain `larkspur echo v1`, the fields `known` and `contacts` of mates' lists, and the old timetable's
  fields in the vectors' guide. Two domains of the keyed hash were missing from the list of all.

**Left open.** A builder may still send pieces straight to relays. Ours no longer does, but our relays take them, so the pages allow it.
The exchange by which our nodes ask each other for addresses is not specified, and another implementation has only plain discv5 and
`/v1/peers`. And this was a reading: nobody has yet written a second validator.
