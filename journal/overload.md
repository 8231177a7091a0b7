# Keys, fair shares and overload

**Problem.** Anybody could fill the blobs, and shares went by address, which a proxy hides. A put as large as a blob could starve for ever. A busy gateway
answered 429 where batchers look for 503, and a put that could never succeed waited 96 s to be told.

## How a builder knows a gateway

| Option | Verdict |
|---|---|
| A bearer token, as between a client and its gateway | Not built. Builders are not trusted, and one could use the token at another. |
| A MAC under the pairwise key, with TLS as an option | Not built. It is a scheme of our own, and the builder's certificate would need an authority that the chain does not name. |
| **TLS in which both sides show their own Ed25519 key** | One mechanism, always on, with nothing to configure but the list of gateways. |

## The largest put

The old queue ordered payloads by the bytes that their sender would have had *after* them. A whole blob's turn then lay one blob ahead for each busy
rival, beyond its patience, and trying again started it afresh. An earlier fix, that a payload which is passed over moves the clock up, helped only once
its turn had come.

Ordering by what the sender has had *before* (start-time fair queueing) gives every sender with no debt a turn in the next blob. That is still not
enough, because a whole blob fits only if it goes *first*. Three ways were thought through, and the last was built.

| Who goes first | Why not |
|---|---|
| Whatever was passed over in the last blob | The next builder does not know that. |
| The oldest payload | A hog's backlog is always older. |
| **The largest whose sender is less than half a blob in debt** | It needs no memory of the payload, and largest first also packs best. |

In a unit test, two senders of whole blobs and two of small payloads each get 22 to 28% of the bytes of 100 blobs. The price is that debts are each builder's own:
where many builders take turns, a sender of whole blobs gets one from each before it waits. Quotas bound that.

`largest_put` in `tests/operator-faults` (*real*, 144 busy workers at three gateways) gets a 503 after 96 s on 4c003f4, and is now confirmed at the first try.

## What to queue

The gateway takes on what four blobs hold, since the fifth is the last within 64 s. The old rule compared the room with the new payload's size, which
under load refuses exactly the large ones. The new one looks only at what is waiting already. A client could at first have twice the free room waiting,
but then one hog and one whole blob could fill the room between them (*derived*), so the factor is 1.5.
A payload of which only two fit a blob counts as half of one.

A builder's "full" ends only a put that has just come, so a malicious builder cannot fail the puts that are waiting. It can cost new ones one retry.
Refusing at once when nothing moves needs a way back, so one put at a time is let in as a probe.

In `keys_and_overload` (*real*), one key sent 64 puts of a quarter of a blob at once. Ten waited and were served, 54 got 503 within seconds, and another key
was served meanwhile.

## A wrong guess: four blobs ahead means four slots

That holds for first come, first served. Under fair queueing newcomers pass those who wait. In the first run at 1.5 times the capacity (*real*, six slots), no put
was refused at once, and nine were refused after the full 64 s, which is the very thing to be avoided. Capping each client at an equal part of the room would have
refused a lone busy client beside many tiny ones while the blobs were empty. Instead a put in its last two slots now goes first within its own gateway's share. A gateway
that lies about that reorders only itself.

The same run showed puts confirmed three seconds or more after their slot's verdict. Readers had not been flushing their sockets since the runtime's sends became
explicit, so a request left only when a batch was full. Every test had still passed, because none asserts a time on real processes.

## Another: urgency is rare

Under an overload that lasts, *all* of a hog's puts become urgent, and its gateway's share turns into first come, first served. An independent check found it (*real*,
75a6891, 15 minutes): 138 of about 740 puts from three modest keys got 503 after the full 64 s. It is worst with several gateways, because each takes on four blobs and
gets only a part of each. The builder then also fills blobs with payloads whose clients have given up.

`gateway/retrieval/histories/overload.rs` joins the real admission to the real queue. The figures are *simulated*: three seeds of 100 slots, three gateways, and blobs of 128 KiB. Three modest
keys want 18% of a blob (3,138 puts) beside a hog that wants 200%. The crowd is a separate run, of 64 equal keys at 150%. A put *lapses* if its 503 comes only after 64 s.

| Order within a gateway | Modest: lapsed, p99 | Hog: lapsed | Crowd: lapsed, bytes confirmed |
|---|---|---|---|
| Urgent puts first, as it was | 587, 64 s | 1,774 | 5,448, 77% |
| No urgency | 0, 27 s | 3,549 | 9,336, 69% |
| Urgency only for a client less than an eighth of a blob in debt | 0, 39 s | 3,461 | 5,398, 78% |
| Urgency as a fourfold weight | 0, 29 s | 3,536 | 8,057, 73% |
| Light clients, then urgent puts | 0, 25 s | 3,461 | 8,557, 60% |
| **The same, and the builder refuses what is over two blobs off** | 0, 24 s | 141 | 0, 97% |

Every new order saves the modest keys, and none makes room for what should never have been taken on. Only the builder knows a gateway's share, so it is the one to refuse. A client is
*light* if it has less than half its gateway's mean waiting, which needs no knowledge of that share; this refusal spares it. With light clients first, urgency could go altogether,
but it is all that tells a new builder a payload's age: with a new one in every slot, 386 of the crowd's puts lapsed without it and none with it.

The price is that a burst of over two blobs is partly refused, though four could have been served. And whole blobs still hurt. Add a key that wants 25% in whole blobs, and its gateway waits
for the other two after each: 15 modest puts lapse and 98 are refused at once (616 and 201 before), as do 1 and 7 of its own 75 (25 and 6). With one gateway none of either fails.

*Real*, with `tools/put-load --slots 12 --clients 4 --modest 0.18 2`: all 120 modest puts were confirmed, with a p99 of 12.5 s, every blob was at least 99.3% full, and the p99 of a refusal
was 4 ms. At 75a6891, four modest puts lapsed and their p99 was 64 s, but that run also lost a slot, on cores that it shared with a compiler. The figures below are from before this change.

## The benchmark

*Real*, with `tools/put-load` at 8c07328: the default devnet (8 nodes, blobs of 8 MiB) on a quiet machine of 8 cores, 64 clients, log-normal sizes around 128 KiB, and 20 slots
for each run. The first two runs had four cores each, side by side. The clients offer their bytes at a steady pace; a burst that is more than a blob holds waits for a second slot.

| Offered | Puts | Refused | Fill of a blob: least, median | Put: p50, p99 |
|---|---|---|---|---|
| 150% | 1,727 | 387, with a p99 of 12 ms | 99.4%, 99.8% | 42.5 s, 52.8 s |
| 97% | 1,125 | none | 95.6%, 96.8% | 7.3 s, 13.0 s |
| 90%, three seeds | 3,223 | none | 87.2%, 90% | 6.6 to 6.8 s, 12.5 to 12.6 s |

## What the load costs the committee

The aim is 2% of its p99. **Our estimate is 1%, and the runs cannot rule out 3.6%.** That is with every blob padded to its full size on both sides. An idle devnet's blobs are otherwise nearly
empty, and against those the load takes the p99 from 281, 274 and 260 ms to 522, 487 and 500, which is the cost of a larger blob.

A first try (8c07328, 8 cores, 90% of load) gave 630, 650 and 676 ms idle, and 569, 647 and 674 loaded. With 176 verdicts in a run the p99 is the second slowest, so that
said little. On four cores it was 1,400 to 1,500 ms under load.

So we ran twelve devnets at once on 32 cores, idle and loaded in turn, a second apart so that their busy moments do not meet. They still share a disk, which may hide
some of the load's effect. *Real*, eight nodes each, with the verdicts in each `nodes.csv`:

```sh
for n in $(seq 12); do
  tools/put-load --full --slots 32 --records runs/load-$n $([ $((n % 2)) = 0 ] && echo 0.97 || echo 0) &
  sleep 1
done; wait
```

The table pools each side's 1,440 verdicts of slots 2 to 31. Slot 0 is cold and slot 1 has the audit, and on both sides they are the slowest.

| Round | p99: idle, loaded | With slots 0 and 1 | Each idle run's p99 | Each loaded run's |
|---|---|---|---|---|
| 1, at 75a6891 | 594, 613 ms | 769, 818 | 558, 588, 528, 634, 594, 604 | 612, 512, 667, 596, 587, 687 |
| 2 | 487, 490 | 505, 511 | 465, 476, 497, 497, 465, 482 | 480, 499, 490, 492, 479, 476 |
| 3 | 480, 477 | 538, 546 | 495, 477, 483, 476, 479, 468 | 468, 477, 477, 481, 490, 456 |
| 4 | 476, 488 | 532, 548 | 487, 484, 467, 489, 470, 465 | 484, 498, 485, 488, 480, 487 |
| 5 | 473, 473 | 554, 537 | 483, 473, 472, 453, 462, 484 | 462, 469, 493, 467, 473, 466 |
| 6, at 0c2f693 | 493, 495 | | 504, 494, 487, 483, 473, 484 | 497, 492, 473, 503, 489, 500 |

| Change under load, comparing runs within each round | Rounds 1 to 5 (95% interval) | Rounds 2 to 5 |
|---|---|---|
| A run's p50 | +0.8% (0.3 to 1.4) | +0.9% (0.2 to 1.5) |
| A run's p99 | **+1.3% (-1.0 to 3.6)** | +0.6% (-0.7 to 1.9) |
| The same over all slots, as `put-load` prints it | +2.2% (-0.5 to 4.9) | +0.5% (-1.4 to 2.4) |

Round 1 was slow on both sides, probably because a fresh virtual machine pays for the first touch of each page: before round 6, on another machine, we touched the memory, and it
was not slow. Two short trials on fresh machines (ten runs a side, some with the allocator's settings changed) were as slow, with p99s of 567 to 751 ms on either side. Leaving round 1 out was decided after seeing it, so the first column is the result.

In the 36 loaded runs of the six rounds, **none of 64,296 puts failed,** and their p99 was 12.5 s in each. The median blob was 96.9% full, with 97% offered, and the emptiest 93.4%. The load costs a node 15 ms of CPU a slot, of 460.
