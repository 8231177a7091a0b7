# Pieces go straight in small networks

The rules are in [the specification](../spec/straight.md). Figures are simulated at full size, one slot and one seed each, unless labelled.
They are too few for a headline.

## The problem

With shares, a lane has about ten custodians. Relays then only add a hop and duplicates, and nothing slowed any sender: a real builder sent
4.5 blobs for one at 10 Gbit/s. Sending went by stake alone, so a rich validator on 25 Mbit/s was given strands that never left.

## The design

Three loops, in each of which a word lowers only its sender's own traffic.

| Loop | Word | Why colluders gain nothing |
|---|---|---|
| A custodian paces its distributors | `Need` | The uplink is shared by stake, and a distributor's backlog goes by the custodian that has had most. |
| A distributor paces the builder | `Room` | Turns come by stake on one clock. Room grows by itself, so drowning the builder lowers nothing. |
| The builder stops | `Room` at rest | It takes the honest share of the stake, most of which is honest and has heard "enough" from everybody. |

Distributors cannot see each other's sending, and a slot has time for only a few round trips. But strands leave the builder in order, so the
strand's index is a clock that all of them can keep to. That replaced a window for each pair, which was never built.

A strand's proof travels once for each custodian, which saves 11% of the bytes (derived). One proof for all of a custodian's lanes would save 13%, but needs
a partial tree, and a piece that is no longer evidence by itself.

## What each step gave

Members' p99, in ms. Steps in one row were not measured apart.

| Step | `hundred` | The same, calm | Calm download, mean and most | Other |
|---|---|---|---|---|
| 4bc85499's custody | nobody on time | | | |
| Shares, sent straight; a job for each lane; rows asked for ahead | 1,420 | | | The manifest came at 560, after the pieces. |
| Pages without their pause; the wait for "enough"; servers before suppliers for rows | 1,228 | 844 | 28%, 32% | `mixed-500` 2,872. Calm sockets dropped 205,718. |
| The custodian's clock, and reading first | | 699 | 29%, 33% | No socket dropped any. 100 at Zipf 1.0, a third silent: 2,324. |
| A supply is told only below 76% | | 725 | 26%, 33% | `mixed-500` with the poorest silent: nobody on time, lanes at 3,334. |
| Hasty turns; no stream while lanes come; a wait of 400 ms; dead lanes asked last | 888 | | | The same: 3,466, lanes at 2,977. |

On further seeds, the last row had `hundred` at 851, `mixed-500` at 3,093, and that with the poorest silent at 3,005.

Real processes on a very busy host, 8 MiB, links declared as 10 Gbit/s, three slots, once each. The other changes since 4bc85499 are in these too.

| Validators | The builder sends, in blobs | Sockets drop | Verdicts' p99, ms |
|---|---|---|---|
| 8 | 3.7, then 2.6 | 118,402, then 366 | 1,044, then 734 |
| 16, five dead | 9.4, then 3.2 | 242,259, then 0 | 2,097, then 944 |

## What failed

- **The first boundary was wrong.** It sent straight with one strand for every other distributor. In `bft-1000` a strand takes 1.5 s on its
  uplink after the builder has sent it, and the p99 was 2,447 against 2,022 before shares. The boundary is now two strands each, and it takes 2,038.
- **An uplink is not half of the chain's downlink.** By that guess the same strand counted as quick, since homes have 250 and 25 Mbit/s.
- **Equals with one lane each went straight on a small grid.** Their `Need`s were most of a slot's datagrams, and `overlap` at grid 64 took 3,970 against 2,828 (scaled down). They relay.
- **Spare strands ended with the next slot's start.** They are the only way in which a custodian makes up for an overflow, so they now go on behind that slot.
- **An overflow lowered the pace at every look,** before the last change could show.
- **Faster turns for those who report,** and not for the silent, would save the builder's link. Colluders who drown half of the reports would gain by it, so it was not built.

## What is not reached

- **`hundred-200mb` fails.** The simulator charges a thread 7.2 µs for each piece. With 64 lanes of 9,216 pieces that is 4.2 s in each slot of 3 s (derived), and
  without the richest no count passes. With `lanes_max = 32` every node had its samples by 3,579, and nine in ten their lanes by 2,935. But four or five validators never had theirs, and
  sockets dropped 350,000 to 550,000. The likely cause is that a validator on 10 Gbit/s first asks for what its link carries, and not its thread. Asking for less
  at first is the next trial. At a quarter of the blob and of the links, with no cap, 92% of the seats were on time, at 2,919 for nine in ten.
- **Some calm nodes download 33% of the blob,** against a mean of 26%. Under `ruthless` the mean is 36%, with all that colluders send unasked.
- **The builder still sends about twice the blob** in a calm slot, since it sends what the worst case needs before it can hear anything.
- **A chain that allows for over 35% is not paced.**
