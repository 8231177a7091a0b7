# The last run on many machines

## The questions, written before the run

**After the repairs that [the first run](streams-on-many-machines.md) led to, do 10,000 real processes, with 400 members streaming, keep the simulator's times, and where do they not?**
The repairs have only been simulated, in a model that was too kind to a calm slot. One machine of 32 cores carries 640 processes and four seats, so it cannot answer.

**Where the hosts are the limit, what is the largest size that they carry?** Each hostile scenario therefore also runs at grid 256, which is 5,000 nodes and 8 MiB, and `ruthless` at grid 128 too.

We keep the first run's hosts, about 400 of five cores. Fewer cannot do: each already has a member, and an interface that was full. More and smaller ones would add
interfaces but no processors, and those were 86% busy in a calm slot. The same hosts also show what the repairs gained. We expect `ruthless` to miss at full size again.

Two things differ in the set-up. The survey now measures how many packets each host takes in while all send to all, deals out the nodes by that too, and leaves out
a host that has under 60% of the median. And the lab runs at a niceness of 10, so that members, which lower theirs by 10, do not come before the system's own work.

Thirteen hosts rehearse the whole sequence first, to answer whether the new survey works through such tunnels, which network namespaces cannot show.
