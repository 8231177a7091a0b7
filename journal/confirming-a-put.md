# Confirming a put, and sharing a blob

**Problem.** A put must be confirmed within one slot plus 4 s, and only if the payload really is in an
available blob. The builder is not trusted, and one sender makes a third of the load.

## What counts as proof

| Option | Cost | Verdict |
|---|---|---|
| The builder's receipt | none | It proves nothing. |
| Encode the payload's columns and compare their roots | The columns that it shares with others must still be fetched, or sent by the builder. | Not built. It would save a gateway with a slow link most of its download. |
| **Read it back from the custodians, under the verdict's header** | The payload comes down once, in 1 MiB stretches that a slot's puts share. | It is the path that every later get takes, so it proves more. |

The price is bandwidth: a gateway that fills a whole 32 MiB blob by itself needs 2.7 s at 100 Mbit/s to
read it back (*derived*), and then misses the 16 s.

The builder's queue is in memory, and its answer promises nothing. The gateway offers again for each
slot, by digest alone if the builder still has the bytes. So one path covers a failed slot, a full blob,
a restarted builder and a change of builders. A payload can be published twice, which harms nobody.

## Fairness

Taking turns by payload favours large ones, and first come, first served lets a backlog delay
everybody. The builder uses self-clocked fair queueing in bytes. Its textbook clock follows what was
served, and here that starves a payload as large as a blob for hundreds of slots (*derived*): small ones
keep slipping in first, and leave no room. So a payload that is passed over moves the clock up to its own
turn. A test shows it going out one slot later.

A payload is never split between slots, so the largest is a blob less 48 bytes.

## Measured

@FIGURES@
