# checks-12: the flood of `costly_datagrams` could fall short of its rate

**Showed.** In one run of CI it reached 231 of its 250 Mbit/s in the third slot, after 250 and 247. Every member had voted on time.

**Cause.** Probably that one process only just sends so many small datagrams, since on loopback it also pays for their delivery. It had not been kept off the processor.

**Fix.** Two processes send half each, and each must reach 95% of its half. The rate, the datagrams and the deadline are as they were.
An independent check found that a third process widened the excuse for a busy machine, so the halves' waits count by their mean.

**Test.** `costly_datagrams`.

**Cost.** The case needs one more processor.

**Found by.** CI.
