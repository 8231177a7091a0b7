# runtime-29: a crash just after a late sync leaves its "available" standing

**Showed.** The sync of an "available" ended late, and the power went before the log had struck it out. The next run reported it (a unit
test).

**Cause.** Nothing in the file tells a record whose sync was late from one that was on time and voted.

**Narrowed.** The node no longer waits for the sync to end. At the deadline another thread marks the record as overdue, with an empty file that is named
after it, and a run that finds the mark strikes the record out. A marked record is never told, so to lose a mark changes nothing. That closes the case of a
process that is killed or stopped after the deadline, while its sync hangs. The opposite note, "on time", lost: a verdict would change if that note were lost.

**That left it open** if the machine loses power before the mark is durable, or the disk takes no mark either. The folder is then the same, byte for byte, as
after a sync that was on time and voted, and promise 3 forbids striking that one out. A second record that says "on time" has to be durable before the vote, and its sync can be late in just the same way. Left
unsynced, a power cut can lose it after the vote, and striking the verdict out would then change it. So the verdict stands. It is true of
the blob, is not voted, and contradicts nothing, since the node answers 503 while a sync is overdue.

**Narrowed again.** A process that was killed *before* the deadline left no mark, and the next run made its "available" durable late (real). Nor was a record marked whose sync had failed,
as a tester showed. Now the seal, which lies in memory outside the folder, says between the append and the telling by which uptime the record is due. The next run keeps the record if it is still in time, and otherwise drops it.
It is dropped and not called late, because a backup that was made between the two runs would tell it, and that must not change a verdict. The word is taken back before the record is told, and if that fails the
record is struck out. A power cut with no reboot does not touch it, and it is void beside any other file, so it cannot hit a verdict that was told.
It does not help a node with no place for its note, or one that is killed within the append itself.
A tester found that a run whose disk still failed forgot that word, so that the run after it told the record (real). The word now stays until the file is without the record.

**Fix.** All of the above is gone. [A record no longer claims to have been on time](../records-and-votes.md), so there is nothing to strike out, and no run's answer differs
from another's. A late "available" has no event and no vote.

**Test.** `no_backup_or_crash_in_a_sync_tells_another_verdict`, and `late_available`, `killed_in_a_late_sync` and `killed_before_the_deadline` on real processes.

**Cost.** `/chain/v1/verdicts` shows a late "available" as history.

**Found by.** The review, as what runtime-6 leaves.

## The rest: a client that polls

**Found by.** A tester, on real processes. With a sync of 6 s the route answered 503 at 4.1 s and `available: true` at 8 s. The brief says that late means "unavailable".

**Fix.** An "available" is synced as a provisional record (`LkP2`). The log then reads the clock, and appends an ordinary record that says "available" or `late`. Only that one is ever given out, so nothing is struck out.
The second record may itself be synced late, and that does no harm: it says that the *first* was durable in time. That is what the earlier argument against a second record missed.
A folder that has only the first answers 409 for that slot, and takes no other verdict on it. Only the very log that was interrupted may finish the record, before the deadline, because a copy cannot know that its original has not written `late`.

| Option | Why it lost |
|---|---|
| Read a lone provisional record as `late` | A backup taken between the two records would contradict the vote. |
| A field `on_time` | A client written for bb811bb2 reads only `available`. |
| Sync the second record after the vote if under 500 ms and four syncs are left | Built first. A power cut just after such a vote left 409 for a verdict that had been told. With one sync before the vote, the disk is the same whether that ended just before the deadline or just after it, so no later run can tell. |
| Never sync it before the vote | Every power cut just after a vote would leave 409. |

**Test.** `an_available_whose_sync_ends_late_is_never_given_out`, `an_available_that_is_given_out_at_the_last_moment_survives_a_power_cut`, `only_the_original_log_finishes_an_interrupted_available_and_only_until_the_deadline`, and `late_available` and `killed_in_a_late_sync` on real processes.

A tester then showed what that did on a disk whose syncs take 2.3 s: 503 at the deadline, and "available" at 7 s, in 8 slots of 8 (real). So the second record now says `late` unless there is time for another sync as long as the first
(`an_available_that_has_time_for_only_one_sync_is_late`). [runtime-65](runtime-65.md) is what remains.

**Cost.** Every vote waits for two syncs. So a member that decides at 0.5 s loses its vote if a sync takes over 1.75 s, where bb811bb2 allowed 3.5 s (derived). `doctor` fails a disk long before that. With the second sync, 143 of 143 members were on time in `hostile-ruthless`, the last at 2,909 ms (seed 17369), and nobody was fooled by a builder with 20 victims and 60% colluders (seed 7156). Both are simulated at full scale, one slot each.
Records that bb811bb2 wrote do not say
whether they were in time, and are served as before.
