# The order of puts, and what op-node drops

**Problem.** The guide advised several requests at once, and a gateway answered a slot's puts in any order. op-batcher posts each commitment when its put returns, and
since Holocene op-node drops frames that are out of order. An independent check sent six puts 200 ms apart, and had them answered shuffled (real). It also had a frame of
1,000,001 bytes confirmed, which op-node cannot parse.

## Whose puts are ordered

| Option | Verdict |
|---|---|
| Only the guide changes, to one request at a time | Needed, but it leaves those who followed the old guide, and other stacks. |
| A setting for each API key | A default would be wrong for somebody, and an open gateway has no keys. |
| Publish in order too | A put that is left out would hold up a blob's worth of others. Only the answers matter to a batcher. |
| **Every client's confirmations wait for its earlier puts** | Every put ends within its timeout, so the wait is bounded with no further rule. |

A put takes its place when its head comes, since a short body would otherwise pass a long one. An upload that takes over a slot goes to the back, or a stalled one
would hold up all who share its address. Confirmations are 20 ms apart, so that the client's threads see them in order, and less in a long line: 2,048 take under a second.

## What a failure means for later puts

A batcher sends a failed frame again, so a later one that is confirmed reaches L1 first. Other clients' payloads are independent, and failing them together would cost goodput just
when it is short. So only *frames* fail together. The refused ones are published all the same, and their repeats are confirmed from that blob at once. A refusal for order does
not spread further, or each round of repeats would fail the next.

This narrows the race and cannot close it. The batcher starts its requests and posts its answers from separate goroutines, and a frame that it sends just after a refusal is in no
line with the refused one. So the guide says to keep to one request, which carries 83 kB/s (derived), and the gateway enforces that.

## Concurrent frames

What the OP Stack does was read in stored copies of its source, of several ages. None of its programs was run.

- op-batcher posts each commitment from the goroutine of its put (`publishToAltDAAndL1`). Its issue 18507 reports the reordering against v1.16.2, and was open in our copy. Some forks order their commitments.
- Since Holocene, op-node drops a frame that does not follow the one before it, and a first frame discards an open channel. It also drops a batch that leaves a gap, with the rest of its channel. So whole channels must be in order too.
- The batcher sends a channel's blocks again when it has posted all of it and the safe head has not moved (`computeSyncActions`). A dropped frame therefore costs fees and time, and blocks only if that goes on for the sequencing window.

| Option | Verdict |
|---|---|
| Refuse a frame while an earlier one is in flight | The first to come may be the later frame, and the repeats race again. |
| Refuse a frame whose predecessor this gateway has not confirmed | It stalls a correct batcher after a failover, and says nothing of the order of channels. |
| **By default, refuse all frames that a client has in flight together** | A concurrent batcher stops, with an error that names its flag. One that follows the guide overlaps only with a put that it has given up, which ends within its timeout. |
| Watch only the inbox | Right within a channel. A first frame names no predecessor, and by default most channels have only one frame. |
| Hold a new channel until the last confirmed one is in the inbox | It misses a channel that has not come yet, and stalls a restarted batcher. |
| **With `gateway.op_stack`, watch the inbox within a channel, and op-node's safe head across channels** | A first frame gives the time of its first block, and passes if that is at most one block beyond the safe head. A restarted batcher begins exactly there. |

A refused frame may have been published, and its repeat would be confirmed within milliseconds, too soon to meet the others. So after any failure a client's frames are held for 12 s, which is twice the batcher's poll interval.
`gateway.concurrent_frames` turns the default rule off, for the forks.

The watch keeps no state that a restart could lose. It asks op-node for the inbox's address, counts only the batcher's transactions, and walks back from the head by hashes, so a replaced block counts for nothing.
It gains no speed: a frame takes at least a block of L1, and a channel also takes op-node's confirmation depth (derived). A first frame whose start cannot be read falls under the default rule. Frames in EIP-4844 blobs are not seen.
[The bug's file](bugs/gateway-62.md) says what happens when nothing passes, and why.

## Knowing a batcher

A payload that is a zero byte and then frames to its very end is taken for a batcher's. That needs no setting, and leaves other payloads as large as a blob. Forks of op-node that take longer
frames raise `gateway.frame_bytes_max`.

## Refusals with no body

op-node does not close the body of a refused get, and Go frees such a connection only if the body is empty: 200 answers of 404 left 200 sockets open (real, with Go's client).
`Connection: close` would not help, since Go waits for the body first. Dropping every body would break clients that read the documented JSON. So it is dropped only for Go's default client with no `Accept` header.

## Repeats

A repeat is confirmed from any blob of the last half hour whose table lists it, by the same reading back as a first put. That needs no memory of puts, so it holds across restarts and gateways. The whole hour would
leave gateways on other archives no time to get it.

**Test.** The cases `op_batcher` and `concurrent_batcher`, and the tests in `gateway/order.rs`, `rollup/frames.rs` and `node/src/api/frame_order`.
