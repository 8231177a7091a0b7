# runtime-30: a failover and back within one slot can give two verdicts

**Showed.** A node was killed just after an announcement, and its key was started on an empty folder, with a client that heard of that
slot a second later. It voted "available". At 2.5 s the first folder was put back, and reported "unavailable" (real processes, two runs of
two). No second vote was cast.

**Cause.** The fix of runtime-7 resumes a slot that the original log had taken on, because a run on any other folder would have joined
after the announcement. That holds only if both clients hear of it at once. A new log's margin of 6 s leaves 2 s of the notice open.

**Fix.** One rule replaces the cases of runtime-7: a short break is no restart. A run that is back on its own log within 8 s goes on with the
*tenure* of the last one, and any other begins a new tenure, which records nothing for 8 s. So no other folder can have recorded anything in a short
break. A run notes twice a second in `verdicts.seal` that it is alive, by the time since the boot, so a step of the clock cannot shorten a break.
[The specification](../../spec/verdict.md#restarts) has the proof.
Two other rules lost. To give a slot to whichever folder ran at one moment before it fails a quick restart that spans that moment. To give it to the
folder that ran for most of the 12 s before it rests on the clock alone.

**Test.** `a_failover_to_an_empty_folder_and_back_within_a_slot_brings_one_verdict`, and `failover_and_back` on real processes.
`crates/store/tests/tenures.rs` drives the real node and log through 40,000 seeded histories of folders, copies, damage, power cuts, reboots, lagging
clients and wrong clocks, and through a failover and back at every pair of quarter seconds. It fails if the wait of 8 s, the 10 s before a tenure can be
handed on, the length of a break, the first slot or the margin of 6 s is weakened.

**Cost.** Two unsynced writes of 40 bytes a second. A member that is down for 8 to 12 s between two verdicts used to decide the open slot in some cases, and
now never does. One that is joined 6 to 8 s before a slot of which it has not been told records that verdict up to 2 s after the start, and no sooner.
The margin of 6 s now also applies to a node that is back on its own log after a long break, which matters only if the chain announces over 2 s late.

**Found by.** A tester, who attacked the fix of runtime-7.
