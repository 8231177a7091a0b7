# The chain's timing as parameters

**The problem.** The slot, the deadline, the notice and the hour of custody were constants. A chain with 6 s slots was refused at its
second announcement, and one whose vote is due at 9 s could not spend those seconds on narrower links.

**The design.** `Timing` is a field of `Network`, and every `SlotInfo` carries a copy. It can only be made through a constructor that
checks its ranges. With the defaults, the trace of `faults` (scaled down, silence trusted) has the same hash as before.

## Which timers follow it

Scaling every timer by the deadline was the obvious option, and is wrong: a round trip, a sync and the time in which a healthy count passes
do not shrink with the chain's wishes. So there are three kinds.

| Kind | Examples | Rule |
|---|---|---|
| Of the network | Retries, leases, when a member begins to stream | Fixed. With a deadline of 9 s, a scaled start would waste over a second of a narrow downlink (derived). |
| Of the chain | Giving up, quiet times, custody, offers, a gateway's horizon | Derived |
| Last resorts | Rebuilding a sample from its row, timing the disk again, subscribing | Brought forward with an early deadline, and never put off |

Two were found only by running the scenarios, scaled down to grid 64:

| Scenario | Fault | Change |
|---|---|---|
| `short-slots`, silence trusted | 152 of 774 honest nodes ran out of time, after about 800 polls | The steady pace of polls rises to fit the time that is left. The scenario passes. |
| `late-deadline` | A row that was not whole by 11.8 s waited through the next live slot, until 23 s | Rows start sooner, and only members keep their archives quiet for over 4.4 s. |

## Nodes that disagree

- **Binding the timing into the MACs** was rejected without a trial. A misconfigured node would then hear only colluders, who can speak both
  ways. That is an eclipse, which is the worst case for silence.
- **`held` and `counted`** rest on no time at all.
- **Silence** would have been unsafe. A witness that was flooded speaks to everybody for one deadline, so a listener with a later deadline
  could have outlasted it. Nobody now listens for more than 4 s, and witnesses go by that constant. The error budget for each window stays as it was, too.
  A node that is given too short a notice would have listened before its witnesses had heard of the slot, so it also waits for its clock.
  `a_witness_covers_a_listener_whatever_timing_each_was_given` tries the pairs.
- **A gateway** that believes in longer slots than its chain has would take an old slot for the current one. Its node refuses such announcements.
- **The restart guard** would be safest with fixed spans. But a node that is up 6 s before a slot of 6 s owes a verdict, and fixed spans keep it
  silent for 8 s. So they shrink with the slot. The price is in [the claim](../spec/verdict.md#restarts): two hosts with one key and different
  slot lengths must not take turns within 8 s.

## Limits

- `late-deadline` misses at full scale: 87% of the committee is on time (simulated). A downlink of 50 Mbit/s carries 53 MB until a member gives up, the
  blob's pieces alone are 37 MB, and the busiest member took in 52 MB. Before members asked by their custodians' bitmaps, 1% were on time.
- Custody is counted in slots, so that no clock can delete data. A node therefore cannot take a longer `slot_ms` while shorter slots are in
  custody, and refuses that join. A schedule of timings by slot number would lift this, at the cost of a history that every node must be given.
- Custody is at most 7,200 slots. Each process keeps their votes in memory, which is 200 MB then, and would be 6 GB for 30 days (derived).
  Longer history is a job for gateways' archives.
