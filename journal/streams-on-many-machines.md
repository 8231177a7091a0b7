# Streams on many machines

## The questions, written before the runs

**Do 10,000 real processes, with 400 members streaming, keep the simulator's times, and where do they not?** One machine of 32 cores carries 640 processes and
four seats with a full blob ([member-load](a-devnet-that-keeps-time.md#a-members-true-load)). It cannot show 400 members who draw on the same uplinks at once.

A smaller question comes first, on 15 hosts: **how many packets a second does such a host's interface carry, and what do they cost its processors?** Network
namespaces cannot say, and the answer sets the number and size of the hosts. The same hosts rehearse `tools/hosts/series`, with a power cut and a partition.
