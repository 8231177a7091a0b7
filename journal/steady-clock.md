# One steady clock in each machine

Every timer ran on the wall clock, and each bug that a step caused had got a rule of its own: [verdict-8](bugs/verdict-8.md), [verdict-9](bugs/verdict-9.md),
[verdict-17](bugs/verdict-17.md), [custody-19](bugs/custody-19.md), [gateway-11](bugs/gateway-11.md). An audit found [six](bugs/clock-1.md) more.

## The decision

Time enters a node, a builder or a reader through `SteadyClock`, which takes the jumps out. `Env::now` is that clock, and never goes back. The wall clock has two uses left:

- **It places a slot.** When it is set, the live slots and the archive's are placed anew, so a node whose clock is put right keeps the true deadline.
  A roll call keeps the times of its announcement, and a builder those of its blob's arrival.
- **It dates what must outlive a restart:** the restart guard, the deadline that the log checks, the saved peers and the quotas.

The runtime compares the wall clock with the monotonic one at every reading. It reports each change of 1 ms or more, with its size, as `ClockSet`. Smaller ones add up until
they are reported. `CLOCK_BOOTTIME` tells a suspension from a step, and a suspension is time that has passed.

The rules for steps went from the pacers, the gauge of the downlink, the meetings with peers, the pace and the judging of a roll call, lingering slots, the archive's review,
confirmations, handovers, and the rests between loads and mendings.

## What stays

- **A jump of over 20 ms, or a suspension, still upsets a roll call.** The listener takes nothing from silence in that slot, and the witness speaks to everybody for 4 s.
  The kernel stamps datagrams by the wall clock, a suspended host loses them unseen, and a step forward may be the only sign that all clocks had stood still.
- **A clock that stops with no step after it cannot be noticed.** Leases bear that because they last until the witness's duty ends ([verdict-7](bugs/verdict-7.md)).
- **A wall clock that is set past a slot's deadline ends that slot,** even if it is put back a moment later. A node cannot tell that from a correction. Nor does it decide
  a slot that was over by its clock at the announcement.
- **The restart guard has its own rules for steps,** since it compares the clocks of two runs ([clock-8](bugs/clock-8.md)).
- **The timeouts of HTTP, discovery and a gateway's reads, and the refill of quotas, leave suspensions out.** They then last longer, by the time of the suspension.

## What lost

| Option | Why not |
|---|---|
| Drivers give a monotonic time, and the wall clock's offset as an input | Every driver, story and fuzzer would have had to convert, and each could have done it differently. Now they all run the daemon's code. |
| A slot is placed once, at its announcement | A node whose clock is then put right would miss the true deadline. |
| A type of its own for each clock | The compiler would then catch a mix-up, but it renames most of the protocol. It is still worth doing. |
