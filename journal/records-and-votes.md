# A record says what was found, and the vote says when

A second record has [since](bugs/runtime-29.md#the-rest-a-client-that-polls) removed the cost that is named below.

**Problem.** We had made one record say two things: what the node found, and that its sync ended by the deadline. The second is known only after
the record is written, so the log had to go back and strike a late "available" out. Every way to die between the two steps was a bug
([runtime-6](bugs/runtime-6.md), [29](bugs/runtime-29.md), [44](bugs/runtime-44.md)), and each got a rule: a thread that marked overdue records, a
number in the note, and a path that dropped records. Two cases stayed open, because after a power cut a late sync and a timely one leave the same bytes.

| Option | Outcome |
|---|---|
| A second record that says "on time" | It adds a sync to every vote, and can be late in the same way. |
| Drop a late record, and never say `late` | A backup still has it, and a slow disk leaves no verdict at all. |
| Never strike out, and add `on_time` to the answer while the run remembers it | The answer would change at a restart, which is the fault that we set out to remove. |
| Never strike out, and drop tenures too: any run may decide what its log lacks | A failover and back, or a restored snapshot, gives two verdicts ([runtime-30](bugs/runtime-30.md)). The lab's `wipe-disk` and `old-disk` must not. |
| **Never strike out. Only events and votes are bound to the deadline. Tenures stay.** | Chosen. |

The log now reads the clock once, before it writes: an "available" whose turn comes after the deadline is written as `late`, which alters nothing.
The event stream reads the clock as each event leaves, so it does not matter whether the disk, the node or the stream was slow.

**What it gains.** No state of the disk can give two answers, so runtime-29 and 44 have no cause left. A sync that fails once no longer costs the vote: the
file is written afresh, and voted if that is in time. And since a record in the log is final, a new run may sign it, even after a reboot or on a copy
([runtime-48](bugs/runtime-48.md)). That takes no tenure, because it decides nothing. It takes a record that names the slot's randomness, in a folder that is this key's.
Gone are `overdue.rs`, its thread, the note's fourth number, three writes to a tmpfs for each "available", and the dropping of records.

**What it costs.** `/chain/v1/verdicts` can show an "available" that was late. It is true of the blob, and has no vote. While its sync is overdue the route
still answers 503, so that a client which has taken a 404 after the deadline as final is not contradicted.

**Older logs.** The format is unchanged, so a record that was struck out stays `late`. A mark that 0cca2d5f left is applied once, and removed. Its note is
read as it is, so an upgrade is a short break like any other. `older_verdict_logs` has the files and the answers of real nodes of both versions.
