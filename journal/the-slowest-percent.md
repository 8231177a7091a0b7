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
