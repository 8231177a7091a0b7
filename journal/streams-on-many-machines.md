# Streams on many machines

## The questions, written before the runs

**Do 10,000 real processes, with 400 members streaming, keep the simulator's times, and where do they not?** One machine of 32 cores carries 640 processes and
four seats with a full blob ([member-load](a-devnet-that-keeps-time.md#a-members-true-load)). It cannot show 400 members who draw on the same uplinks at once.

A smaller question comes first, on 15 hosts: **how many packets a second does such a host's interface carry, and what do they cost its processors?** Network
namespaces cannot say, and the answer sets the number and size of the hosts. The same hosts rehearse `tools/hosts/series`, with a power cut and a partition.

## What a host carries

*Real*, on virtual machines of 4, 5 and 8 cores that are joined by a tunnel in user space, with an MTU of 1,500. Each sent datagrams of 1,000 bytes to two to four others.

| Offered, each way | Delivered | Busy cores: the median host, and the range |
|---|---|---|
| 30,000 a second | all | 1.3; 0.8 to 2.8 |
| 60,000 | all | 1.7; 1.0 to 3.2 |
| 90,000 | 78,000 to 89,000 | 2.1; 1.5 to 4.2 |
| 130,000 | 86,000 to 114,000 | 2.6; 1.6 to 4.1 |

More cores do not raise the ceiling. A host with one member and 25 nodes needs 51,000 packets a second against liars, and 90,000 against `ruthless`
([derived](a-devnet-that-keeps-time.md#what-a-host-must-carry)). With two members and 42 nodes it needs 95,000 and 160,000. So the fewest hosts that can do are one for each
seat, of five cores: two for the tunnel and three for the nodes. That is also all the cores that we can rent. We expect `ruthless` to be at the hosts' limit, so it also runs at half the size.
