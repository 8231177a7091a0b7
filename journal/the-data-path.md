# What a byte costs a validator and a builder

**Result.** The aim was 10 ms of CPU for each MB that a validator keeps, and **it is missed: we measured 30 to 36.** With one band it was 40.5 before, and 29.5 after the first two changes below.
The kernel's part, the sending threads and the scrubber are now small. What is left is the event loop, and that a validator receives and sends over two bytes for each that it keeps.

Figures are *real, scaled down*, from `bench/load` with blobs of 8 MiB every 3 s and links declared as 2 Gbit/s. The host had three to twenty times more work than cores, so caches were cold, answers were late,
and costs that do not grow with the blob weigh much. Blobs of 32 MiB did not pass on that host, before or after. No idle machine was measured, and no run had 64 validators or 128 MiB.

## Runs, bursts and the scrubber

Eight validators with one band and relays (`colluders_max=0.6`, `custody_s=30`), one run each, in turn. All verdicts were on time.

| CPU, ms for each MB | Before | Runs and bursts | And the scrubber |
|---|---|---|---|
| A validator | 40.5 | 34.2 | 29.5 |
| its sending threads | 8.8 | 4.0 | 3.0 |
| the threads that save and scrub | 7.6 | 6.5 | 3.7 + 0.2 |
| its event loop | 16.5 | 15.9 | 13.6 |
| The builder, which sent 5 to 5.7 bytes for one | 49.6 | 38.9 | 36.5 |
| its sending threads | 23.6 | 11.4 | 10.5 |
| Packets that sockets dropped, which may be runs in the last two | 99,138 | 9,311 | 5,716 |

The last column also has the rebuilding of each lane by itself, so only its third row is the scrubber's own gain.

**Bursts.** They were 6 kB on [every link](shallow-queues.md). Above 960 Mbit/s the gap between two was too short to sleep, so a sending thread spun for as long as it had anything to send.

| Option | Verdict |
|---|---|
| Sort up to 1,024 datagrams by recipient | It undoes the interleaving of strands, which is what shallow queues need. |
| **Gather a recipient's datagrams up to one burst, and let a burst last 100 µs if that is over 6 kB** | Bursts up to 480 Mbit/s are as they were. A faster sender's policer needs a bucket of about 250 µs (derived). |
| Keep slices of the received run, and copy nothing | One kept datagram would pin 64 kB of a flood. |

A builder's socket takes no runs, since the kernel steers a whole run to it or to its reading port.

**The scrubber** coded and hashed every line again, ten times in a custody period.

| Option | Verdict |
|---|---|
| A checksum in each file | A new format and a migration, and old files would stay costly. |
| **A checksum in memory, of each file that this run has written whole or has loaded** | A run loads all that it inherits anyway, so every format has one. Any mismatch leads to the old load, which mends. |

It reads with `O_DIRECT` on a thread of its own, which copies nothing and leaves readers their cache. A saved part of a band gets no checksum, since the file may lack lines that the node counts on.
The disk still reads ten bytes for each that it writes, if the slots' quiet times leave room for that.

## Smaller changes

Sixteen validators with shares, half of them on each program in one run, under `perf`. Most verdicts of that run were late. The figures are samples of 0.5 ms, and both programs had about 25,000.

| Change | What it touches | Before | After | |
|---|---|---|---|---|
| The MACs' blocks are transposed in vector registers | the MAC | 1,730 | 1,471 | kept |
| Datagrams reach the sending threads without conversions | the allocator | 2,507 | 2,337 | kept |
| One reading of the clock for a datagram, not two | the clock | 447 | 289 | kept |
| A column works out its first eight cells of parity singly | copying and page faults | 2,582 | 2,168 | kept |
| | coding | 1,273 | 1,459 | |
| Two tasks that poll every 25 ms do so in step | their threads | 1,899 | 1,949 | removed |

Together they save 3%, which is within the noise. The cells of parity are kept for the memory: a validator's peak fell from 159 to 201 MB (three runs) to 117 (one).

**The allocator.** It and page faults take 15%, and the wrong guess was that another would help. These were preloaded or set from outside, one run each:

| | A validator's CPU, ms/MB | Its peak, MB |
|---|---|---|
| glibc | 32.8 | 167 |
| glibc that never maps or trims | 32.1 | 169 |
| mimalloc | 35.9 | 279 |
| mimalloc that purges after 15 s | 31.7 | 347 |

## Several threads

A node now has a sending thread for each 1.25 Gbit/s, as a builder has. The simulator gives it those too, from two on. It still charges a single one to the packet path, and a MAC six times what sixteen at once take, so it errs on the safe side.

A thread that receives was not built. The system call, the copy and the MAC are about a sixth of the event loop. The rest is the role's: checking each piece by seven hashes in a row, extending strands, and bookkeeping of which no function has 1%.

## What is left

- **Surplus.** With late answers, distributors sent 2.1 to 2.4 bytes for each that was kept, and the builder 3. The roofline of 7 ms assumes 1.3.
- **Streams.** A member whose count has not passed after 2 s streams the whole blob, however late the deadline is. With 32 MiB, a deadline of 6 s and busy cores, all sixteen did so at once, and no slot passed.
- **An idle node** takes about 4 ms in each second, mostly to wake its asynchronous tasks.
