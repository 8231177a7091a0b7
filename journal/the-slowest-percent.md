# Where the slowest 1% spend their time

The first full-scale run against liars took 2,526 ms, against a floor of about 2.0 s. This is what we
found by following that number. All figures are simulated, at full scale, one slot and one seed unless
they say otherwise. One slot's time varies by about 60 ms with the luck of which spinners are honest
(derived), so small differences here mean little.

| Part | ms | Why |
|---|---|---|
| Seeding | 1,720 | 512 strands ÷ 35%, with 12% for headers, seals and parity (derived) |
| From the builder to a typical band | 420 | three hops, and 2.8 rounds of spinning |
| The weakest band | 240 | 13 honest custodians, so more rounds and busier relays |
| The last sample or "yes", and the sync | 150 | one hop from far away |

## What we tried

On `hostile-turncoat`:

| Change | Columns, median | Weakest band | Committee p99 | Kept |
|---|---|---|---|---|
| Two rounds of spinning go before a spinner's own relaying | 2,204 | 2,399 | 2,623 | |
| Five rounds do (and a faster beat) | 2,155 | 2,381 | 2,532 | yes |
| All rounds do (and a wider poll) | 2,117 | 2,407 | 2,572 | no |
| Two rounds, two parity seeds for three, relays in order of arrival | 2,216 | 2,425 | 2,629 | no |

We expected that spinning first would always help, since a round's length is what weak bands wait for.
It helps the median, but a weak band's few relays are sometimes spinners themselves, and then it waits
for them instead.

- **Passing over the newly dead.** Nodes that crash after greeting cost 5% of the strands. The builder now
  greets its spinners again at the start, while the first batch is being made. With the change above,
  `hostile-liar` went from 2,526 to 2,486 ms, and `hostile-turncoat` from 2,590 to 2,498.
- **A fast builder must hold back.** At 2,500 strands a second the relays' uplinks overflowed: 160,000
  queue drops, 1,916 ms, and only 81% of all nodes on time. The builder now sends at most 1,800.

## What is left

Seeding is 68% of the time and within 12% of its floor. Three of those points could be had by shaving
headers and parity, about 50 ms (derived). Of the rest, some 350 ms is the speed of light. The largest part
that is neither is the rounds, and shortening those takes wider bands and more upload
([band-width.md](band-width.md)).

## The second pass

| Change | `hostile-turncoat`, p99 | |
|---|---|---|
| Before | 2,498 | |
| Probing for missed pieces, and counting bands in the roll call | 2,503 | [mending.md](mending.md), [roll-call.md](roll-call.md) |
| Relaying by merit | 2,433 | [relaying.md](relaying.md) |

What is left for the slowest member is about 1,700 ms of seeding, 350 to a typical band, 170 more to the weakest, and
150 for the last hop and the sync. Turncoats add 70, for their noes to lapse. Seven other settings (urgent rounds, the share
at the back of a line, lingering, the age of mended pieces, the poll's width, the beat, when to ask ahead) each moved it by
under 20 ms. One parity seed fewer would gain 14 ms at 1% loss and lose 200 at 3% (derived).

## On one real machine

With 1,250 real processes on 32 cores, `hostile-liar --grid 64` had its samples at the simulated time and
still missed: 55 to 97% of the committee was on time. We had guessed that wake-ups were the cost. A profile
showed two other things.

- **Key agreement was 56% of all CPU** in a short run. Multiplying on the Edwards curve and converting
  afterwards gives the same keys, and uses the library's vector code.
- **The other nodes' questions are 70% of the packets** (derived), and began just as the committee's roll call
  was due. They saturated the host, and members rightly distrusted what they heard while stalled. Nodes outside
  the committee now wait up to 300 ms for it, if the slot leaves them the time.

We first let them wait 450 ms. At full scale that left only 98.5% of them on time in `hostile-silent`
(simulated), because remote nodes were also throwing away 200 ms of good answers after every gap. The figures
after both changes still missed, and [a-cheap-node.md](a-cheap-node.md) goes on from there.

## A change that cost 290 ms

To help `hostile-silent`, we replaced a member's first look after 650 ms and not 800. In `calm` that is just before
it passes, and the p99 went from 1,070 to 1,360 ms. Nothing at grid 64 showed it. We put it back, and
`hostile-silent` did not move (2,024 and 2,027 ms).
