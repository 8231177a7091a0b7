# verdict-13: short bursts of junk made a link look full

**Showed.** 400 empty datagrams every 120 ms made three of three members say "unavailable" while 60% kept silent, though nothing was dropped (stories). A real runtime did so at 4 Mbit/s.

**Cause.** The gauge called the link full at a backlog of 8 ms in its model, which one burst gives on a link that is faster than it was said to be.

**Fix.** The model must also have been busy for 70 ms, as that of a full link has by then. Shorter pulses that do drop datagrams show in the trains of verdict-1.

**Test.** `a_member_passes_by_silence_despite_bursts_of_400_empty_datagrams`, and its like in `real_link`.

**Cost.** None measured.

**Found by.** The review.
