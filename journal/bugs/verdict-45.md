# verdict-45: where silence is trusted, nodes outside a small committee miss on crowded hosts

**Found by.** The project's scenarios. It came with the fix of [admitted-1](admitted-1.md), whose strict count stays.

**Showed.** In `crowded-calm`, with everybody honest, all 1,200 nodes outside the committee of 50 said `unproven` (simulated, scaled down).

**Cause.** Outside a committee of under 100 seats, a node counts custodians. With the whole margin for crashes that takes about 800 yeses of 1,250. The node polled slowly to leave room for a window,
and from 2.65 s it also sent 600 subscriptions, though no window passes on crowded hosts. A shared interface has no room for that many polls, their yeses and the samples.

**Fix.** No rule of the verdict changes.

- Those nodes have [vouchers](../../spec/roll-call.md#vouchers), which halves a count's datagrams. The strict count needs no secret order.
- A custodian vouches to them at a steady pace, so that samples and the members' yeses do not queue behind a burst.
- It goes through them in the order of the arc. A listener judges the first half as many vouchers as it has heard, and subscribes only if too few of those have said "yes". That needs no clock, so a queue does not pass for silence.
- Vouchers are overdue only once that pace has had its time.

These are the honest nodes of 219 that missed in the first slot of `crowded-liar`, at a grid of 32 and 25,000 packets a second (simulated, scaled down, one seed):

| Form | Missed |
|---|---|
| Before | 207 |
| Eight paces of polls, with no subscriptions at all | 61 to 151, and in four of them a member |
| Vouchers, all at once | 103, or 66 with no subscriptions and the samples first |
| Vouchers at a pace, and subscriptions that give way while yeses come | 43 to 188, by the pace |
| Vouchers at a pace, and no subscriptions while on course | 14 |
| **And** later reminders | none, nor in eight more slots on three seeds |

The first form also stopped a window that had begun, once answered polls made the vouchers look enough. In `rough`, with its thin views, 218 of 687 then missed, where 58 had. Now a window goes on, and 9 miss
(simulated, scaled down, one slot). `most_other_nodes_are_on_time_on_rough_links` guards that.

**Test.** `crowded-calm` and `crowded-liar` under trust, `crowded_liar_keeps_its_own_expectations` and `colluders_who_answer_late_leave_no_trace_in_later_slots` have lost their marks.
On racks of 20,000 packets a second 38 to 81 still miss, most for want of samples. That test failed in bb811bb2 too, and stays [checks-2](checks-2.md).

**Cost.** Each custodian sends about 800 unasked yeses among 1,250 validators, also in a slot whose count cannot pass. Colluders who vouch early and then stop can put off such a node's subscriptions, and so make it miss.
They can do that already by denying the blob ([storm-2](storm-2.md)). Custodians of bb811bb2 do not vouch to these nodes, which then remind them or pass by silence.
