# Slots that overlap

**The problem.** A deadline had to be a second before the next slot, and a member gave up 450 ms before that. So 1.45 s of each slot carried nothing, and 2 s slots with a full blob
had 0 of 40 verdicts on time (real, 8 validators). 200 MB/s at 1 Gbit/s needs links that are never idle.

**The design.** A deadline may be two slots after the start. The notice stays at most one slot, and no datagram changes.

With 2 s slots, 8 validators, 32 MiB and links of 1 Gbit/s (simulated, one seed, four slots), no member was on time before. Now all are, with a p99 of 817 ms under a deadline of 1 s, which is the gain of
[the later give-up](giving-up-later.md), and 808 ms under one of 3 s. On real processes the full blob failed with both, as it did before, on a machine with a load of 125 whose sockets dropped most packets. That measure remains to be repeated.

## Why the notice is at most one slot

A MAC key is that of the sender's latest slot, and a recipient accepts its own and the two beside it. A notice of one slot keeps at most one slot announced and not begun. So that rule, the builder's
one open slot for the chain's own data, and a gateway's "has begun" all stand. Slot `n` takes its randomness from slot `n − ⌈(notice + deadline) / slot⌉`, which is at most three back.

## What assumed one slot

| Place | What would have happened | Now |
|---|---|---|
| A slot's end was the next one's start | Streams and confirmations ended before the deadline. | It is a second after the deadline if that is later. No timing that was valid changes. |
| The builder had one publisher | A blob cut off the one before. | One for each slot |
| Its screen checked "done" under the key of the seeded slot | Two announcements later, every "done" was refused. | It goes by the latest slot. |
| It answered nobody while seeding | Colluders keep it seeding, so it would never have met a new validator. | Four datagrams for each validator pass once its next slot is announced. |
| The archive pinned one slot's columns, and owed rows in the current slot only | Rows are due when their slot is no longer current. | Every running slot |
| The newest download won | A later slot took the link from a member's vote. | A slot before its deadline keeps it. |
| Readers, repair, handovers and cookies waited for an idle uplink | Colluders can keep it full. | Shares of 5%, and the hellos' share. A busy node in virtual time served 4 pages with them, and none without. |
| Discovery, checks and signers waited until no slot was being decided | They would have waited for good. | The last second before each start is free. Signers do not wait, and rely on their low priority. |
| Each slot had the disk timed at fixed ages | With 3 s and 5 s, one timing began 50 ms before the earlier slot gave up, so its verdict would take two syncs. | A timing waits for that verdict. |
| One unsigned vote was kept for a new stream | A break could cost a vote. | One for each slot |
| The fallback expected each decision before the next blob | Failures came too far apart to count as lasting. | The distance allows for the lag. |
| Sizes were derived from the deadline | Links were taken to have more than a slot for each blob. | At most a slot |

The fence needed nothing: it was by slot already. Nor did the archive's quiet time, which always left 2.4 s of each slot.

## "The earlier goes first" is not enough

Strict order by slot was rejected without a trial. Colluders can ask for extra samples until a slot's deadline, and keep its builder sending spare strands. Both would hold the next slot up for the whole overlap. So small messages of all slots
go first, then each slot's needed bulk in order, and the unbounded kinds last.

A builder whose link is too slow for the worst case still falls behind, but by no more than the overlap, since its seeding ends with the deadline. In `overlap` (scaled down to grid 64, one seed) the members' p99 was 1,248 ms
in a slot after an idle one, and 2,054 to 2,829 ms in the others, of 5,000. The last rows were synced at 6,445 ms, which is after their slot's end.

A real process starts the earliest slot's waiting job first, and interrupts none. The simulator runs jobs in the order of arrival. The disk serves in the order of arrival. A verdict has a thread of its own, and saves of two slots change places only if the later slot is complete first.

## The order of puts

A durable put is offered only once the one before it is in an accepted blob, or for the same blob. So a later blob that is accepted while the earlier is rejected cannot reorder a line. The price is that one line fills only
every second or third blob. Other lines and ordinary puts fill the rest. To send a line's next puts into the next blob at once, readers would have to skip those whose forerunners were lost, which is another format.

**A wrong guess.** That seemed to need no change. On real processes, with every third blob rejected, no put was published after the second slot: a rejection is known three slots later, and the retry met the next rejection, 23 times in a row. Three builders that
take turns, of which one withholds, would do the same. A put that has waited now sits out each slot with a chance of a half, by the slot's randomness. It costs a retry one slot on average. The case is `overlapping_slots`.
