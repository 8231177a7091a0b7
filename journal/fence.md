# The consensus client is the fence

**Problem.** Four guards stood against a second verdict: a log that only moved forwards, a tenure with five spans of time, its seal, and [claims](claims.md) that every verdict waited for.
They still let two processes decide on the two sides of a partition ([runtime-21](bugs/runtime-21.md)). And they cost verdicts that promise 2 demands: after a pause of 8 s, after any long break
([runtime-27](bugs/runtime-27.md)), for a node that reaches nobody, and a new builder's first turns ([runtime-67](bugs/runtime-67.md)). A review by reading found that all of this guessed at something that the consensus client knows.

| Option | Outcome |
|---|---|
| More rules among peers | None closes a partition. [The proof](bugs/runtime-21.md). |
| The client names the last slot of which it has had a verdict | It misses a verdict that was written and not yet told, and one number cannot describe several open slots. |
| The client names the life only when it joins | An address that goes back to an older process, which is still joined, would give that one a slot that the record has for another. So each announcement names the life too. |
| **The client durably gives each slot to one life. A later process takes over only with the very same log.** | Chosen. [The rule and its proof](../spec/verdict.md#restarts). |

Every consensus client has to change, which is why this was once rejected. It takes about 20 lines of Python.

## What became of the four guards

| Guard | Now |
|---|---|
| The log's order | Gone. A record bars only its own slot ([runtime-15](bugs/runtime-15.md)). |
| The tenure | Gone, with its heartbeat twice a second, its five spans, and the boot nodes' word on the time. The rule reads no clock but for the deadline. |
| The seal | It is the fence's proof that a log is the same, and nothing else: an ID, the latest closed slots, and the slot of the last record. It no longer needs the file's fingerprint, the boot's ID or the uptime. |
| Claims | Nothing waits for them. They remain only for two clients with one key, which no fence sees, and to end one of two processes that would take the validator's address from each other. |

Two simpler proofs of "the same log" lost, by argument:

- *An ID inside the log.* A copy has it too.
- *The file's inode and time of creation.* An image of the disk has those too, and so does a file system that is rolled back in place.

To delete claims altogether lost too. Two clients with one key would then give two verdicts even with every peer in common, which a design plainly can avoid.

A life's name starts with its log's ID. So the client keeps one opaque name for each slot, and never updates it, however often the node restarts.

**Wrong guesses.** We took claims and the fence to be independent. But a node that its client had passed over stayed senior at its peers, so it would have stopped the process that had the slot. It now steps down.
And a client must read the life just before it gives a slot. With the life of its last join it would give slots to a dead process, and a node that had rebooted would skip them.

We also trusted any record that the client found. [It may be a backup's](bugs/runtime-70.md).

**What it gains** (virtual time). With no peer at all, 60,000 random histories of one key have no second verdict, with clients up to 20 s late and clocks up to 20 s apart. Without the fence they find one.
The tenure held only while the clocks were within 6 s or the clients punctual. A member now decides after a pause of any length, and a newcomer however late it joins.

**What it costs.** The client syncs once for each slot, 8 s before the start. A kill in the microseconds between closing a slot in the seal and writing its record costs that slot, which the old seal avoided with a second hash.
With two clients, claims stop less than they did: see [the limit](bugs/runtime-21.md#the-limit).

# One sync for a verdict

An "available" took two syncs, so that the log could show that it had been on time. [It could not](bugs/runtime-65.md): the second sync has the same gap as the first. It halved the longest sync that a vote
survives, and a crash between the two left no verdict for good. Now there is one. The node gives out verdicts and votes as live only until the deadline, and afterwards serves the record without the field `available`.

To keep that field and add a flag lost: a client that polls would go on taking a late record for a timely one, and never notice.

Old logs are read by one migration. A provisional record without its final one is dropped. It was never given out, and the original of a backup may have finished it either way.
The format of a record is unchanged, so 4bc85499 still reads a log that has been migrated.

## At full size

*Simulated*, with the measured world, on fresh seeds (77101 to 77103), old and new in turn. The new program is a97d7090, which also lacks trusted silence, runs claims, and interleaves strands. These are all the runs.
Each was cut at 4.1 s, so the checks that need the rest of the slot failed in both, as did `honest_share` against 60% ([storm-2](bugs/storm-2.md)). Every member was on time in each.

| The committee's p99, ms | 4bc85499 | New |
|---|---|---|
| `attack-ruthless-turncoats` | 3,020; 3,108; 3,102 | 2,960; **3,118**; 3,098 |
| `hostile-ruthless` | 2,856; 2,862; 2,927 | 2,883; 2,863; not run |
| `calm` | 1,055; 1,072; 1,073 | 1,058; 1,074; 1,070 |

The changes are within the spread between seeds. No honest node said "available" in `victims` (two whole slots, every check passed), or in one cut slot each of `staked-victims`, `victims-third` and `eclipse`.
