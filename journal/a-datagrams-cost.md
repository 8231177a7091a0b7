# What a datagram costs a real node

**Result.** The aim was half of 15 to 19 µs, and **it is missed: no trial saved an ordinary node more than 5%.** A least-squares fit over 579 busy processes
gives 9.6 µs for a datagram in, 11.4 for one out, and 77 for a wake-up. The profile is flat: the kernel has 35%, the allocator 7% and BLAKE3 5%. Only fewer datagrams will help.

## Eight trials, each by itself

All figures are *real, scaled down*. Each process of a devnet against `ruthless` drew its own switches, and the figures come from one regression of its event loop's CPU
on those and on its datagrams. So old and new share every moment of the host's load.

*Idle* is three runs of 192 processes with full-size links, on 32 cores of an AMD EPYC with AVX2. It counts each slot's first 3.5 s, in which an honest node moved 20,000 datagrams and woke 790 times.
That network is a load, and too small for its committee to pass. *Busy* is one run of 256 on 13 overloaded cores with AVX-512.

| Change in CPU, % | Idle, ±0.7 | Busy, ±1.2 | |
|---|---|---|---|
| A turn's MACs made side by side | +0.7 | −3.8 | kept |
| Long datagrams' MACs checked side by side | +0.4 | | kept |
| The program's code in huge pages | refused by that kernel | −3.6 | It needs a linker flag, and a very new kernel. |
| The heap in huge pages, and never trimmed | −2.6 | −2.9 | 2.7 MiB more. |
| mimalloc | −2.1 | | 24 MiB more. |
| A timer slack of 0.5 ms | −2.8 | −1.6 | Every timer is later. |
| No look at the socket's drops | −1.3 | −2.2 | The roll call needs it. |
| No shared port | −0.3 | −3.4 | A socket that dead hosts have filled would stay so. |

The trial that the kernel refused read −1.6, so differences of that size mean nothing.

Sixteen MACs of 1,200 B take 4.1 µs with AVX-512 and 7.1 with AVX2, where one by one they take 27 and 37. The wrong guess was that this would show. With AVX2 a batch pays
only from four long datagrams on, and an ordinary turn has about eight and cold code. They are kept for members and builders, whose batches are full; that gain was not timed alone.

GRO was not built: an ordinary node gets no trains but its seeds. The simulator's charges were left as they are, at about half of the figures above, since it gives each node
cores and caches of its own. **It therefore says nothing about a host's load.**

## A member's share of a busy host

With 10,000 processes on 393 hosts, sockets of 8 MB dropped 1 to 2 million datagrams in each slot of `calm`, whose median host was 86% busy. Against silent nodes it was 59% busy, and they dropped 17,000 to 63,000.
We *infer* that these were members': only a stream fills such a buffer within 140 ms, and the scheduler gives a member no more than each of its 24 neighbours. So on several hosts a process now
lowers its niceness by 10 while it sits in the committee, honest or not. That is the lab's doing, in place of the four cores that a real member has. It needs root.

`member-load` with large buffers, on 24 idle cores, in turns:

| Real | The slower member's verdict, ms |
|---|---|
| Before | 3,079, 2,643, 2,725 |
| With the MACs above, [quicker checks](commitment-speed.md#fewer-products) and [no parity kept](short-columns.md#no-parity-until-it-is-asked-for), which were not timed apart here | 2,711, 2,650, 2,605 |
| And with the larger share | 2,628, 2,566, 2,639 |

The ranges overlap, so neither gain is shown beyond doubt. We also suspected the records, which the event loop writes. One write in a run took over 20 ms.

## The simulator's shortcuts

Its memo and its MAC receipts trust a hash that is not cryptographic, and were compiled into `larkspurd`. A Cargo feature alone does not keep them out, because a build of the whole workspace
gives every program the lab's features. So the memo itself moved into the lab, which `larkspurd` does not link, and `grid` keeps a trait. Installing one needs a feature besides, and the real runtime
refuses a thread that has one.

An independent check held the batched MAC and the strand encoder to the specification's formulas, with its own field arithmetic and Lagrange's formula. It found no difference, and its tests stay.
