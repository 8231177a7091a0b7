# The assignment says what a custodian owes

**Decision.** The lot of each pair of validators sets how many cells one owes the other before the deadline. Samples are spread evenly
over the bands, so that a single cell is quota enough and no sample's column has to be public. A custodian serves 150 cells beyond all
quotas, and more only if it has had to rebuild one of its own samples from a row (0795378).

**It does not get a node under 5,000 datagrams against colluders who use their quotas,** and we think that no quota can.

Figures are simulated at full scale, one slot of the scenario's own seed, unless they say otherwise.

*Some of these rules have since [been removed](deletions.md).*

## The problem

A custodian served any asker about 60 cells: four times its expected samples, and twelve rows. In `hostile-worst`, 240 colluding members
asked every custodian for all of that, and an honest node sent 5,345 cells of its 10,735 datagrams. On a link of its own that only used an idle
uplink. On real hosts with 40 nodes each, it failed the slot. In `hostile-flood`, colluders' requests also went before half of the honest ones.

## What a quota can be

A custodian cannot tell an honest node that has been unlucky from a colluder. With 35% honest, a node finds an honest custodian after three
on average. But for 99.7% of the nodes to find one for each of 75 samples, 28 of a band's 78 must owe them. Colluders get whatever those 28 owe
too. So the question is how little one pair's quota can be. The last column is what 5,760 colluders outside the committee draw from
each custodian (*derived*).

| Option | Why, or why not | Cells |
|---|---|---|
| Samples as before, and a quota that covers bad luck | Three nodes in ten have four samples in some band, so the quota is four. | 8,300 |
| A sample's column follows from the header, and only its row is secret | Tried in a prototype, with 48 such custodians. The builder then knows a victim's 57 bands, and can serve exactly those, which are too few to rebuild the blob. | 1,200 |
| The same with a VRF, which only the custodian is shown | Keeps the columns secret, but costs a curve operation for each request, and a second kind of key. Not built. | 1,200 |
| A cap on all cells served | It goes to whoever asks first, and colluders ask 6 s early. Not built. | the cap |
| **At most one sample in a band, and a quota of one** | A colluder claims 128 bands where an honest node uses 75. | **2,070** |

Stratified samples are no weaker than independent ones: `decide/draw.rs` has the bound, and a test of it. Against a builder that withholds whole bands
they are stronger, since 75 different bands are more than half. With wider bands the quota grows as their number falls, so the cells that colluders can
draw are about the same at every size.

## Rows

One row takes 256 cells. If every node were owed even one, colluders could draw another 1,800 cells from each custodian in every slot (*derived*). The
prototype served rows at a fixed pace, which colluders used up: with dead bands, the slowest member went from 2.9 to 3.4 s.

So **members are owed four rows**, by the six or so custodians of each band with the lowest lots. That costs 300 cells, and nobody can take it from
them. They no longer ask whoever served their sample, which also ends the trick of baiting them. **Other nodes are owed none.** But a dead band is
among the samples of 59% of the nodes, so a custodian can see the need for itself, and then serves whatever its uplink has room for.

## Repair, and members who fetch the blob

A mate could draw 96 pieces, and 47 colluding mates 4,500. A mate outside the committee now gets 32, with which 14 honest custodians still make up for
all that relays can keep from it. The prototype let a mate earn more by bringing pieces, but three bribes earn as much as the flat rule gives.

Colluding members could also claim 4,700 datagrams of the blob (*derived*), which an idle uplink served at once. Before the deadline they now get 15% of it (9bf89eb).

## The order on the uplink

With 5,000 or 7,500 validators a node relays two lanes, and its copies for mates that give nothing fill its uplink until the deadline. Samples
waited behind those.

| Other nodes' samples go | `mid-5000`: committee p99, all honest on time | `mid-7500` | `hostile-worst` |
|---|---|---|---|
| after those copies | 2,882 ms, 8.6% | 2,918, 7.5% | 2,742, 99.97% |
| before them | 2,975 ms, 100% | 3,021, 100% | 2,739, 99.94% |

The committee pays 100 ms there, because liars have their columns later, and a count needs their yeses. What we kept is a little narrower than
the second row. Colluders' quotas are 0.7 s of an uplink, so repair for members and for mates that have brought pieces still goes first.

## Results

On the built-in world. "Datagrams" are those of an honest node by the deadline.

| Scenario | Committee p99 (ms) | All honest nodes: on time, p99 | Datagrams |
|---|---|---|---|
| `hostile-worst` just before, when only its members asked for more | 2,842 | 100%, 3,595 | 10,687 |
| `hostile-worst`, whose other nodes now spend their quotas too | 2,903 | 99.94%, 3,606 | 8,451 |
| The same, if 22 custodians owe a node its samples | 2,926 | **98.4%** | 8,073 |
| `hostile-liar` | 2,743 | 100%, 3,608 | 6,149 |
| `hostile-boycott` | 2,758 | 100%, 3,691 | 7,178 |
| `hostile-flood`, *scaled down* to grid 128, measured world | 2,737 | 100%, 3,577 | 9,281 |
| Liars among 4,200 validators, measured world | 3,116 | 100%, 3,268 | 9,536 |
| `mid-5000` | 2,952 | 100%, 3,079 | 8,682 |
| `mid-7500` | 3,009 | 100%, 3,148 | 8,091 |
| `drowned-bands` | 3,019 | 99.94%, 3,772 | 6,932 |
| `attack-spent-rows`: the same, while colluders ask for all that they may | 3,037 | **10%** | 11,976 |
| `crowded-liar`, which had 55.6% just before | 3,340 | **54.5%** | 6,134 |
| Liars, and a builder at 10 Gbit/s | 1,830 | 100%, 3,602 | 7,432 |

On an earlier timetable of the roll call we ran the old `worst` on both sides of the change. It drew 1,303 cells from a node where it had drawn 5,345, and
the datagrams fell from 10,735 to 6,524. Spending the quotas brings the cells back to 3,040.

**We expected the committee to gain, and it does not.** Its samples went first already, and are in by 2.37 s. What it waits for is the roll call's window.

Asking more custodians at first does not help a crowded host: with five in place of three, 97.6% of the committee was on time, and 53% of all nodes.
Putting rows off until 3.05 s changed nothing.

## What went wrong

- **We dropped the row client's preference for peers that had served it,** for everybody, since it was one rule fewer. Asking three strangers for each lane
  brings most lanes twice. In `drowned-bands` a node then served 3,260 cells, and 93% of the nodes were on time. Nodes outside the committee have the preference again.
- **The 150 extras went to requests that nobody needed.** While a band is late, every node asks ever more of its custodians, who hold the requests. In
  `hostile-boycott`, whose thin views make some nodes need a 29th custodian, 51 nodes of 3,500 never had their samples. A node now keeps those requests back until
  2.75 s, and one did.
- **Sending each page once, and giving spare strands two rounds,** saves 110 of 8,210 datagrams in `hostile-worst`. Most pages and pieces that a node
  sends are relayed copies, and their number is set by the honest share. We left both as they were.

## What is left

- **The floor.** Against liars a node must relay 512 pieces to 78 mates with 26 others, which is 1,480 datagrams, and sends about 2,200. The roll call
  takes about 1,800, and a node's own requests 400. That leaves no room for 2,070 cells under 5,000.
- **There is still a step at each power of two.** A band's width doubles below 8,192 and again below 4,096 validators, and so does what a node relays. On 25 Mbit/s the first
  step is now harmless. The second is not: with 4,000 validators and 60% liars nobody is on time, and a node refuses to start on that link. Bands of three lanes
  would move the edge to about 2,700 (*derived*), but a band's count must then be any number, in the assignment, the store and the light client.
- In a view that lacks 30% of the honest, about 3% of the nodes need an extra (*derived*), and colluders can take all 150. Members are not affected.
- Colluders who ask for rows while a band is dead keep nine in ten of the nodes outside the committee from a verdict in time.
- Readers' requests and polls have their own limits, which these quotas do not touch.
