# runtime-21: a second run of a key can report another verdict

**Showed.** A member that has said "available" comes back with no log, a lagging client and a clock that is a slot behind, and records
"unavailable" (virtual time). So does a second process on its key that gets no data (real processes, `one_key_twice`). Neither signs
anything. An independent check named three cases that a rule could close: a process that is paused beside a standby, a file system that is rolled back in place,
and a slow host that other hosts can tell the time. The first and the third then showed on real processes.

**Cause.** The run's disk, its client and its clock all say that the slot is new.

**Narrowed.**

- *A restart after a pause.* A run that wakes from a pause of 8 s used to renew its tenure at once, so that a process which was woken only to be stopped hid the break from the next.
  It now hands nothing on for 10 s. A renewal carries the time at which the machine asked for it, so one that waited out the pause does not hide it either.
- *A rollback.* The seal has left the folder for a tmpfs, where no snapshot reaches it. A place that is missing, on a disk or writable by others gives no seal, and so a new tenure.
  To fall back on a seal in the folder lost: a container is just where the note goes missing, and its volume may be rolled back.
- *A slow host.* A new tenure adds to its 6 s whatever its boot nodes say that it is behind, up to a minute. Peers are not asked, since a node with no folder finds them only through a boot node, and most may lie.
  The model then found that a restart with a step back could undo this, so a clock that is back before the last renewal ends the tenure too.
- *Two processes at once.* [They find each other](../two-runs-of-a-key.md) through a boot node, and the later one ends before it has a verdict (real: `twin_gives_way`).

**Tried.** We let a pause of 8 s end the tenure, as a break does, and let a clock that is put forward by as much bar the slots that it may have hidden. `paused_beside_a_standby` then passed.
But a member that was merely paused, with no standby, then recorded nothing. That breaks promise 2 for an ordinary fault, and the fault test `borrowed_folder` failed.
It closed only one case of two processes on a key, which stays open anyway, and in which no key votes both ways. So it was undone.

**Open** for the rest, which [no design can close](../two-runs-of-a-key.md#what-no-design-can-close). It is the assumption of promise 3.

- *A pause beside a standby.* The process that wakes gets the same inputs whether or not a standby has run, and with none it owes a verdict.
- *No host answers.* A new validator's first run has an empty folder, a punctual client and no peer. Promise 2 obliges it to record "unavailable". The second run gets exactly the same inputs.
  The same holds for two processes that cannot reach each other, and for a virtual machine whose clocks all stood still.
- *Over a minute behind.* The run cannot tell that from a boot node whose clock is ahead, and colluders can make its peers say either. With no limit, one wrong boot node would silence every newcomer for good.

**Test.** `lost_log_far_behind` (real), which fails on c5ff08ec. `a_file_system_that_is_rolled_back_in_place_ends_the_tenure` is on the fake disk: no real file system was rolled back.
`crates/store/tests/tenures.rs` now has rollbacks, boot nodes that tell the time, and a pause between every two quarter seconds, with and without a restart after it.
`a_lost_log_a_lagging_client_and_a_clock_that_is_a_slot_behind_bring_no_second_verdict`, in which no host answers, and `paused_beside_a_standby` (real) are marked as expected to fail.

**Cost.** A restart within 10 s of a pause of 7.5 to 8 s or more costs the open slot. So does each restart in a container with no shared tmpfs. A boot node whose clock is ahead costs a
new tenure up to five more slots. Each folder leaves a file of 56 bytes on the tmpfs until the next reboot. Renewals no longer write to the disk.

**Found by.** The review, as what runtime-3 leaves.

## With claims

A review showed that the argument above rests on a wrong premise: a run that is in doubt does not owe a verdict. So a pause of 8 s ends the tenure after all, and every run [claims](../claims.md) its slots at its peers.
That closes the pause beside a standby, the twin that reaches nobody, and the lost log with a lagging client and a slow clock.

**Test.** `paused_beside_a_standby` and `one_key_twice` on real processes, and `a_lost_log_a_lagging_client_and_a_slow_clock_bring_no_second_verdict`.

**Still open** if two processes follow the chain on the two sides of a partition, each with validators on its side, or if no registrar of theirs is honest. Promise 4 has a member vote when 65% of its peers are silent, and promise 2 has it
record "unavailable" then. Each side of a partition looks just like that. Only the chain could name one run there. `two_processes_on_the_two_sides_of_a_partition_do_not_both_decide` is marked.

## Why no rule among peers closes a partition

This is an argument, and nothing was built for it. It holds for any rule by which a run decides from its disk, its clock, its client's announcements and what peers say. Split the other validators into `S`, with 35%, and `L`, with 65%.
Runs `a` and `b` have the same key and hear the same announcements.

1. **Only `a` exists.** The builder is honest, and `L` is silent or down. Promise 4 has `a` say "available".
2. **Only `b` exists.** The builder is absent, and `S` is silent, which is well within 60%. Promise 2 has `b` record "unavailable".
3. **Both exist, and everybody is honest.** A partition has `a`, `S` and the builder on one side, and `b` and `L` on the other.

In 3, `a` gets exactly the inputs of 1, and `b` those of 2. So the key gives both verdicts. Earlier slots do not help: let the other run have died in 1 or 2 when the partition begins in 3, and let that last as long as any rule waits.

So one of them must say nothing. If that is `a`, 60% stop the chain by keeping silent. If it is `b`, 35% leave every node without a verdict on any bad slot. And that would not be enough. Let `S` collude, and answer both runs without showing either
the other. Then `a` still has the inputs of 1, and `b` hears *every* validator, as in a peaceful slot with no builder. A run can thus never rule out another, and a rule that demanded it could never say "unavailable".

| Narrower rule | What it leaves, and costs |
|---|---|
| "Unavailable" takes a majority of the registrars | `b` has one in 3. Under the brief's own adversary no member would record a verdict on a withheld blob. |
| A new run takes a majority, and the holder needs none | The standby has one if it is in `L`. A node that reboots while 60% keep silent would never vote again. |
| A new run must hear the registrars that the last one heard | It holds only while claims are kept. After a power cut that some validators do not come back from, the rest would not vote. |

Only an input that differs between 2 and 3 can help, and the chain alone can give one, by naming a run in each announcement. [That was weighed](../claims.md): every consensus client would have to change.
Such a client can get the same today by announcing a slot to one process only.

**A tester attacked this argument,** by reading. It stands for rules among peers. But the chain is not the only judge that could separate two runs: a lease that the operator keeps elsewhere would too.
Its second step also has a run in doubt owe a verdict, which holds only because such runs would otherwise break promise 4.

## With the fence

[The consensus client](../fence.md) now gives each slot to one process. With one client there is no second verdict, whatever the partition, the folders or the clocks.

**Test.** `one_key_twice` and `paused_beside_a_standby` (real), `one_client_keeps_two_processes_apart_across_a_partition`, and the random histories of `crates/store/tests/failovers.rs`.

## The limit

**Two consensus clients with one key, whose nodes reach no common honest peer, can have two verdicts.** A client that is restored to an older record of its own counts as a second one.

*Proof.* Take any design in which a node acts on its own disk and clock, and on what its client and its peers say. Let `a` and `b` have one key, each with a client of its own. Both clients hear the same chain, and share nothing else.

1. Only `a` and its client exist. The builder is honest, and `a` reaches it and a set `S` with 35% of the validators. The others keep silent. Promise 4 has `a` say "available".
2. Only `b` and its client exist. The builder is absent, and `b` reaches some validators outside `S`, or none. Promise 2 has `b` record "unavailable".
3. Both exist, and no message passes between the two sides.

In 3, `a` and its client get exactly the inputs of 1, and `b` and its client those of 2. So both record, and the verdicts differ. A design that has either keep silent breaks promise 4 in 1, or promise 2 in 2.

A common peer that is hostile is as good as none, since it can answer each as if the other did not exist. So is one that answers only after a node must act. What would separate 2 from 3 is a record that both clients must
write, on the chain or at the operator's, and then they are one fence. Two clients with one key can already sign conflicting blocks, so every chain forbids them.

**What lies between.** With a common honest peer, [claims](../../spec/claims.md) stop one of the two if the answer comes before it records. Since nothing waits, they miss a process that acts within a round trip of hearing of the slot, one whose
peers in common are not among those that both ask, and one that is so far behind that peers no longer hear it. Waiting used to close the first and the last, at the price of promise 2.

Two such processes can also sign different headers of a builder that has signed both. So "a key never votes both ways" was too strong: it never signs "unavailable".

`one_key_two_clients` (real) and `two_clients_across_a_partition_bring_one_verdict` are marked.

## An independent check

This judgement is model-labelled, and was made by reading.

**The limit stands,** and both marked tests lie inside it, on one assumption: the chain names validators, and not their processes. A chain that registered one life for each key would avoid both histories.
That changes the chain's own state, which is not ours to design. Even that would not separate two clones of a running machine.
