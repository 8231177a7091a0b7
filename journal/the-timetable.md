# When the windows open

*[Subscriptions](subscriptions.md) have since replaced this.*

**Decision.** Witnesses speak to members from 2.05 s, and to other nodes from 2.45 s. That is later than the bound needs, and it sets the
committee's time in every slot that silence settles: a window of 400 ms that opens 250 ms after they begin. It is the price of keeping the
committee on time where hosts are crowded.

Figures are simulated at full scale on the built-in world, one slot each. Times are the p99, in ms.

## The problem

The first timetable passed `calm`, the hostile scenarios and all the attacks on the link, and failed two scenarios. In `crowded-liar`, 43 nodes share an
interface that takes 45,000 packets a second, and 56% of the committee was on time. In `deny-silent` 97.7% was, because 6% of false deniers came
close to the limit of a member with 4,000 witnesses.

These pull apart. More witnesses raise the limit by more than they raise the false noes, and they also fill the interface.

## Members

`crowded-liar`, on its own seed. A count settles this slot, so all that the windows send is waste.

| Witnesses speak from | Polls from | Witnesses | Other nodes listen from | Committee on time, and p99 | All honest nodes |
|---|---|---|---|---|---|
| 1.8 s | 0.7 s | 4,000 | 2.2 s | 56% | 2% |
| 1.95 | 1.3 | 5,000 | 2.45 | 77% | 3% |
| 1.95 | 1.5 | 5,000 | 2.65 | 92% | 3% |
| 1.95 | 1.8 | 5,000 | 2.9 | 97.6% | 55% |
| 1.95 | 1.8 | 5,000 | 3.5, which is never | 97.6% | 80% |
| 2.0, in windows of 500 ms | 1.85 | 5,000 | 2.7 | 100%, 3,270 | 81% |
| **2.1** | **1.95** | 5,000 | 2.9 | **100%, 3,133** | 89% |
| never | never | | never | 100%, 2,804 | 99.9% |

We had blamed the other nodes' polls, since they are most of the datagrams. The fourth and fifth rows show that the committee does not feel them.
What it feels is its own noes, 12,500 a second for each member, in the 150 ms in which the last pieces arrive. Nearly everybody has its columns by 2.15 s, and
a node that has them says nothing, so a start just 150 ms later removes most of them. We took 2.05 s, with polls from 1.9.

A member opens its window sooner if it has its own columns sooner. Without that, every slot that silence settles would take 2.7 s, however small the blob.
With a 10 Gbit/s builder and liars it takes 1,679.

The pace of a member's count is a smaller trade. `calm` takes 1,075 at 1,600 polls a second, 1,098 at 1,300 and 1,106 at 1,200, and `deny-third` with silence
ignored 2,365, 2,835 and 3,071. We took 1,400.

## Other nodes

They need about 300 polls to have drawn a rival header, after a round trip's lead, so they pass about a second after they begin. One seed (301) throughout.
The first row is from before a mend that costs about 100 ms.

| From | Window, witnesses | Polls, as a multiple of the least | `hostile-worst` | `hostile-boycott` | `crowded-liar` |
|---|---|---|---|---|---|
| 2.75 s | 600 ms, 1,200 | 1.6 | 3,670 | **95.8% on time** | 95% |
| 2.4 | 800, 1,600 | 1.8 | 3,591 | 3,677 | 78% |
| **2.5** | **800, 1,600** | **2.2** | 3,595 | 3,686 | 80% |
| 2.25 | 700, 1,600 | 1.5 | 3,506 | **94.8% on time** | 63% |

A thin view, as in the boycott, leaves a limit of a handful of noes unless there are 1,600 witnesses and some polls to spare. In `crowded-liar` the roll call
passes for 99% in every row, and those who miss lack samples, which wait in the same queues.

## After the last mend

Counting each poll for the worse of its two dates cost other nodes about 150 ms, and 2% of them then missed in `hostile-boycott`. At 2.8 times the least polls in place of 2.2,
0.03% do, and `hostile-worst` takes them 3,650 ms. We took that. **`crowded-liar` now fails for the other nodes,** with 40 to 59% on time where the last roll call had all, and its committee has
little room: 99.3% and 3,552 ms on the worst of three seeds. Neither a start at 2.65 s (51%) nor a slower count (42%) mends it. The polls that draw a rival are what does not fit, and
[gossip](two-headers.md) had 90% there.
