# A queue in the archive

[The log of puts](a-log-of-puts.md) has replaced this design, whose code is in 4bc85499.

## The problem

A durable put that had got 202 was only in `data_dir`, which operators wipe and restore ([open-1](bugs/open-1.md)). The archive outlives that, but the gateway may not delete from it, and puts and gets must work if it cannot be listed.

## The design

Before the 202, the put's file is also in a numbered *cell* under `queues/KEY/`. When the put has ended, the cell is overwritten with nothing and used again. So the mirror is as large as the longest queue has been, and one small object tells a starting gateway how many cells to read.

A start copies back the files that `data_dir` lacks, and then goes on as from any restored folder: it asks the archive whether each put has ended, and takes each to have been in the last offer.

| Danger | Answer |
|---|---|
| Two gateways on one archive | Each has the cells of its own key. Nobody takes over another's queue, so they need no agreement. |
| A restored archive has the cell of a put that has since failed | The note `ended` has the range of tickets that this `data_dir` has seen end. In that range a cell counts only if its put has no outcome, once those are repaired from the notes. |
| A wiped gateway is first started with a wrong key or archive | `ended` is a range, and not a bound, so it does not hide the older cells. |
| A write that got no answer takes effect later | The put is not taken back, and the write is repeated. Its cell then rests for an hour before another put gets it. |
| The volume is not mounted | The archive's identity is checked after each copy and each read. |
| The archive loses an object | A round writes the count, the cells' names and their bytes again. If bytes and `data_dir` are both lost before that, the put is `failed`. |
| An upgrade, a new key or a restored archive leaves a file with no cell | It is copied at the start, before a repeat of it is acknowledged. |

## Options that lost

| Option | Why it lost |
|---|---|
| An object for each put, deleted at its end | Buckets that follow the manual give no right to delete. |
| The same, emptied at its end | Each start would list and read every put that there ever was. |
| One object with all tickets | Each 202 rewrites it, and one late write loses them all. |
| Another gateway takes over a silent one's queue | It cannot know that the first is dead. One could tell `failed` while the other publishes. |
| Only the ticket is copied, and a wipe makes the put `failed` | That is honest, but the data is still lost. |

## What it does not cover

- The key is lost with `data_dir`, or the archive goes back to before the put as well.
- A put that is old enough to have failed, since the archive may be a backup. It is looked for, and not offered ([puts-31](bugs/puts-31.md), [puts-24](bugs/puts-24.md)).
- A write from before a restart takes effect late ([puts-29](bugs/puts-29.md)).
- Two gateways have one key, against the manual. One that starts also offers the other's queue, and they overwrite each other's cells.

## Cost

A 202 waits for two writes and a read of the archive, one after another, and so for the payload's upload. Each put takes two more writes to empty its cell, and one sync in `data_dir`. A start reads at least 16 cells, and puts wait for that (all derived).
A change of key leaves the old key's cells as they are.
