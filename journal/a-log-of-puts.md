# One log of puts, and a status that follows from the ledger

It replaces [the tickets and outcomes](durable-puts.md), [their owners](one-owner-for-a-put.md) and [the mirror](a-queue-in-the-archive.md). The code is in `crates/gateway/src/puts`.

## The problem

Twelve open bugs lost a durable put or answered wrongly about one, and each fix had opened another. They had four causes:

| Cause | Bugs |
|---|---|
| A failure was a stored opinion, which a restore loses. | puts-2, -31, -42, -47 |
| All puts of one payload shared an outcome. | puts-39, -40, -43, -46, -48 |
| The state lay in two places, and was overwritten. | puts-22, -28, -29, -35 |
| Restores were guessed at. | [restores-without-guesses.md](restores-without-guesses.md) |

## The design

- **One log.** It has six kinds of record: a durable put, a window, a confirmation, a charge, a debt and [a setback](bugs/puts-55.md). No record changes. Of two with one subject the later counts, so any union of copies is a valid log.
- **Two copies.** A batch goes to `data_dir` and then to `log/KEY/N` in the archive, which is created only if absent. A start takes the union. Every 512 batches a checkpoint repeats what still matters, which bounds what a start reads.
- **Spools.** Payloads that come together share one, whose name is never used again. They are read from there for each offer, and are not kept in memory.
- **A planner without I/O** gives each payload its next step. The status is a function of that step.
- **No failure.** A put is offered until a blob has it. So no restore can contradict what a client was told.

## What the model broke

The first design gave each put one window of 30 minutes, after which it had failed. That made a stop of half an hour fail the whole queue, which the old code survived. So a model was written in which puts never fail, and get new windows.
Each variant ran the same 300 seeds, with kills, stops of up to 2.3 times the custody period, late decisions and four kinds of restore (simulated, an abstract model of about 9,800 puts):

| Variant | Histories with a second copy | Out of order | Puts left `unknown` |
|---|---|---|---|
| A window is the two slots of one offer (chosen) | 3 | 0 | 548 |
| A window is half the custody period, and is renewed | 3 | 0 | 670 |
| Every slot since the put must be known to lack it | 3 | 0 | 568 |
| A copy is looked for only in the put's windows | 6 | 0 | 548 |
| Later puts pass an `unknown` one | 4 | 24 | 598 |

- **Wide windows lose puts to `unknown`** that were never offered. So a window is what one offer can reach, and is logged for each offer. An offer that reached no builder withdraws its window.
- **A restore of both copies loses windows.** So a copy counts in any slot since the put came, and not only in its windows.
- **An `unknown` put must hold its line.** A source may yet show that it was not published, and it would then come after its successors. An operator can retry or abandon it.
- **All the second copies came after both copies of the log had gone back.** No design avoids those: the restored state is then that of a gateway which never made the offer, and which must make it.

A wrong guess: that only the log was needed to make a queue survive any stop. A put that was on offer when its gateway stopped for over an hour is `unknown`, unless another gateway kept the archive's ledger or a source has it.
The old code offered it again, and could publish it twice. That is now the operator's choice.

## Other choices

| Option | Why it lost |
|---|---|
| Store no confirmations at all | A start would search the ledger for every put in the log, and an emptied spool would have no reason on record. A confirmation is kept as a cache. The ledger can refute it, and to lose it costs only time. |
| An index of the whole log, for old statuses | The ledger has that already: a payload's pointer and receipt. Only endings that the ledger does not explain get an object of their own. |
| A second client's put of the same bytes stands in both lines | It took a second kind of ticket, and a rule for when two lines agree. That client now waits for the first put, and gets 200. |
| A payload that never fits makes way for its line | That is a failure by another name, which a restore would undo. It now says why it waits, and further ones of its length are refused. |
| A command that migrates | An upgrade by the documented steps would have left the queue behind. The migration runs at every start, and again after an old backup is restored. |

## The histories

`put_model` runs two real gateways on one archive in virtual time. Its 150 seeds with every fault had about 5,000 acknowledged puts, 57 stops of up to 2.5 hours, 294 late writes and 265 restores of the archive (simulated).
The first seed fails if the log or the spools lack either copy, if offers name no predecessor, or if they outlive their window. A sixth variant, in which a late batch replaces a newer one, was missed by all 150, so only `a_late_batch_of_the_last_run_is_taken_in` guards that.
Four edits of the planner itself, made by hand and not kept, each failed within the first three seeds: an offer before the last window is settled, a waiting put that does not hold its line, no search at a start, and a window of one slot.

They broke the first build in two ways:

- An ordinary put was published after its client had hung up. After a restart, a durable put of those bytes got 202 before the ledger was loaded, and then the old copy, ahead of its line. A window that listed its payload now stays in the log for half an hour.
- A crash tore a batch in `data_dir` between a debt and its put, and the retry was charged again. A batch there now counts only if it is whole.

## Costs

- **The gateway did not shrink.** It has 15,697 lines of source, of which 469 are the migration, and had 15,517 just before.
- A new put waits for one write of the log before its offer, as it did for its note and the last offer's. A durable one waits for its spool and its record before the 202.
- A put that is offered in vain adds a line of about 230 bytes to the log in each slot, for good (derived). Behind a put that has no prospect, nothing is offered.
- The archive deletes nothing, so each batch and each emptied part of a spool stays as an object.
- A burst of 1,200 durable puts writes at most 8 objects before its 202s (simulated). **A confirmation still writes two for each put,** its receipt and its pointer. Those have to go before a gateway can take 200 MB/s of short puts, which was not measured.
- A damaged batch of the archive whose copy in `data_dir` is gone loses its puts, and the log says so.

## A tester's record

A tester who wrote none of it made 2,769 puts in six runs (real), four on a folder and two on SeaweedFS. Each had two gateways on one archive, and began from a queue of 4bc85499. The faults were kills, pauses, wipes, restores, and stops of the builder, the chain and the store.
No put was published twice or out of order, no get gave wrong bytes or a false 404, and puts were lost only when both copies went back. With reading, it found [puts-49](bugs/puts-49.md) to [puts-53](bugs/puts-53.md), which are fixed.
Only the last two runs had the first four fixes, none had the fifth, and none of the fixes ran on S3. No stop was over an hour.
