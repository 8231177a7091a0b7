# admitted-4: colluders can drown the committee

**Showed.** When colluders flood the honest members' downlinks from 0 to 4 s, none says "available" (simulated, scaled down). At full scale that takes 6.6 Gbit/s of the colluders' 150. A run passes all the same, because drowned nodes are not held to the deadline.

**Cause.** The committee is public 8 s before the slot, and a full link drops samples before any process sees them.

**Open.** No node can mend its own full link, so nothing was tried there. It takes wider links, or filtering upstream. [A secret committee](../secret-committee.md) would not help.

**On the default link** the same flood fills under two thirds of a downlink, and all 13 members passed (simulated, scaled down). A larger flood fills any link, so the bug stays open.

**Test.** `the_deadline_holds_when_colluders_flood_the_committee`, which is marked.

**Found by.** The project's own records.

## Proof that no design avoids it

*Assumed:* the attacker knows the honest members' addresses, and can send each of them, for the whole slot, junk at any multiple of its downlink's rate. The queue before that link is not the node's, and does not tell junk from other packets.

If junk arrives at `k` times the link's rate, the queue passes about one packet in `k`, whatever the node does. Honest senders can repeat themselves, but only up to their own uplinks, so a large enough `k` leaves fewer bytes by the deadline than the node's samples have.
Promise 1 then forbids "available". A secret committee raises the price by the ratio of validators to members, since every validator must be flooded, and [has costs of its own](../secret-committee.md). It leaves the argument as it is.

This proves nothing about the size of flood that suffices today, which a design could raise.

## An independent check

This judgement is model-labelled, and was made by reading.

**It stands in part:** against an attacker with unbounded bandwidth, who is not among the validators.

It proves nothing about the colluders, whose uplinks are bounded. Their 150 Gbit/s over 140 honest members make `k` about 4 at 250 Mbit/s. The honest uplinks have 87 Gbit/s, so they could win over a third of each link, which is 46 MB in 4 s (derived).
That is more than a blob. We know of no design that achieves it, but the argument does not rule one out.

The marked test lies outside, since its colluders spend 5 Mbit/s each. It remains a bug.
