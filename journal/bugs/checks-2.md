# checks-2: on crowded hosts, nodes outside the committee denied a good blob

**Showed.** In `crowded-liar` 8% of the honest nodes said "unavailable" (simulated, full scale), and 52 of 219 in the first slot at a grid of 32 with racks of 25,000 packets a second (scaled down). The trains of verdict-1 made that 63% and 88 of 219.

**Cause.** Subscriptions and pings were sent by the clock into an interface that samples and yeses had already filled. No window can pass there, and they kept the last samples and yeses from getting through.

**Fix.** A node outside the committee whose count is going well sends one batch, and five more for each that has left, and pings only once the last has gone. No listener sends trains while its link counts as cut. Members send 1,200 trains a second. Faster polls, earlier subscriptions, other numbers of first requests and later rows each did no better or worse. Holding batches back whatever the count shows cost 4% of the nodes in `hostile-silent` (scaled down). Two more for each, in place of five, cost 2% against colluders who answer late.

**Open.** That mends the small grids, and not the full size. There 34%, 56% and 65% of the honest nodes were on time, where 86%, 94% and 96% had been before the trains. On one of those three seeds 2% of the committee missed too (simulated, full scale, at 01c876e2). So on crowded hosts the fix of verdict-1 has made this worse. It is kept, since the old bug was a wrong "available".

A count of the packets by kind shows the mean interface at its limit from 0.6 s on. The hundred more subscriptions that the trains brought make every column about 100 ms later, and from 3.1 s on the other nodes'
trains and their pongs are more than it carries. So a cheaper form was built. Other nodes went back to 490 subscriptions, with 500 trains a second for 400. Members sent no trains before 2.35 s, and 200 pings a
second while they were cut. It ran together with the second fix of [admitted-1](admitted-1.md), a form of which alone left 95% of the committee and 10% of the honest nodes on time. With both those were 100% and 50%, where 2bef8d9 had
100% and 85%. But in `hostile-worst` only 85% of the honest nodes were then on time, for 99.5%, so it was not kept (simulated, full scale, one seed each).

The two changes to members then ran without the rest, and were not kept. On the narrower racks 378 honest nodes missed in three slots, for 408 (simulated, scaled down). At full scale they saved a member 3% of its pings.

Next, the other nodes sent trains only while some pong of the last 150 ms had been within 100 ms of their quickest. At full scale that took the honest nodes that were on time from 22% to 60%, in a run in which members also polled less.
But where colluders keep silent a remote node has no such pong, and in `hostile-silent` 33 of 417 missed, where none had (simulated, scaled down). It was not kept. On the narrower racks it did nothing, nor did asking for no rows: what is lacking there is samples.

The margin of [admitted-1](admitted-1.md) has made this worse again, since members pass by count about 270 ms later. On one seed 95% of the committee and 22% of the honest nodes were on time, where 100% and 51% had been (simulated, full scale,
with the two changes to members, and before members looked back). It is kept, since the old bug lost data.

**With silence off,** on the default link and the narrower racks, every member was on time, and 49, 6 and 16 of 219 honest nodes lacked samples in three slots (simulated, scaled down, with the first streams).

At full scale with silence off, 72 of 126 members were on time (simulated, one slot). [What a host must carry](../a-devnet-that-keeps-time.md#what-a-host-must-carry) has the arithmetic.
[Vouchers](../fewer-datagrams.md) took the honest nodes without an "available" from 27 to 7 of 437 (simulated, scaled down to a grid of 64). At full scale the members' pieces alone overfill the racks that have four or more.

**Test.** `crowded_liar_keeps_its_own_expectations_on_narrower_racks` is marked. `crowded_liar_keeps_its_own_expectations`: one honest node misses in its three slots. At a grid of 64 two of 1,314 do (scaled down).

**Cost.** Colluders who say "yes" and then stop can delay a node's subscriptions by a round trip, in a network whose committee has under 100 seats.

**Found by.** The review; the project's own records admitted it.

## Since counts survive all crashes in both modes

[That fix](admitted-1.md) made this worse where silence is trusted. `crowded_liar_keeps_its_own_expectations` is now marked too: 207 to 215 of its 219 honest nodes miss, and in two of three slots 27 and 13 also lack their samples or a verdict (simulated, scaled down). Its committee is on time.

[Vouchers for those nodes](verdict-45.md) have won that test back, and `crowded-liar` under trust. The narrower racks, default settings and the full size are still open.

**Merged** with [verdict-15](verdict-15.md), whose name its test now has in its mark.

The scenario `crowded-liar` now passes at a grid of 64, and has lost its mark. Which change did that was not traced. The narrower racks still fail.

That holds only in version 1, which `crowded-liar-v1` guards. In version 2, 10, 11 and 22 of 437 nodes miss where 5 may, so `crowded-liar` has its mark again. At that grid a strand is seven seeds and one of parity, where version 1 has six and none.
That is 16% more bytes, and columns come 110 ms later. At full size the two versions send about the same. Giving seven seeds no parity does not cure it: 5, 3 and 8 still miss.
