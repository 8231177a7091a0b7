# Puts that outlive a connection and a process

[The log of puts](a-log-of-puts.md) has replaced this design, whose code is in 4bc85499.

[One owner for a put](one-owner-for-a-put.md) has since changed how lines are offered, and what a wiped gateway does. The payload is now [in the archive too](a-queue-in-the-archive.md).

## The problem

A put lived in its request. A client that hung up lost it, and nothing said when it would land. An offer, though, outlived the gateway that made it, so a restarted gateway denied a payload that was then published ([gateway-76](bugs/gateway-76.md)).

## The design

| What | Where | Written | Why there |
|---|---|---|---|
| The payload | a file in `data_dir` | before the 202 | The archive never deletes, so it would hold every payload twice. |
| The trail of each offer, for every kind of put | a line in `data_dir` | before the offer | The next run then knows which slots to read before it offers again, and which digests not to deny. Offers that are made together share a sync. |
| The outcome | an object in the archive | before the file is removed | It needs no bound and no expiry, and every gateway on the archive can give it. |

A durable put is published by the same loop as any other, with a longer patience.

## Order

A stream should have one client's puts in the order of their 202s. The options lost by argument.

| Option | Verdict |
|---|---|
| Offer a put when the one before it is published | One payload a slot. |
| Upload them one after another | Two round trips each, so about 40 a slot at 100 ms. A builder that skips one that does not fit still breaks the order. |
| Sort in the stream | Only the putting gateway knows the order, and no proof would cover it. |
| **An offer names the payload that it follows** | Chosen. A builder takes it only into a blob that has the other before it. The gateway drops the condition once the other has ended, so a builder needs no memory of earlier blobs. |

Two attacks on that shaped the queue. A gateway that knows another's payload could queue it behind one that never comes, so an offer from a second gateway lifts the condition for good.
And followers could fill their sender's share and keep out the payload that they wait for, so only the earlier part of a line counts against a payload, and a line is evicted from the back ([storm-5](bugs/storm-5.md)).

## Closing gateway-76 without a disk

A gateway could instead give no 404 until all offers of a last run have lapsed. That costs every start 32 s of 404s, and does not stop a repeat from publishing twice. It would cover a wiped `data_dir`, which the trails do not.
Such a gateway is a new one, and like any other gateway it knows nothing of unconfirmed puts.

## Results

| Run | Result |
|---|---|
| 40 seeds of 20 slots at 90% load, with a gateway killed about every 25 s, a builder every 50 s, changing builders, and one slot in 20 failing (simulated, scaled down) | 17,726 of 19,200 puts were acknowledged, and the rest refused. Each of those was published once, in order. |
| The same with builders that ignore the condition | Out of order in the first seed. |
| `durable_puts`: 144 puts at 90% load, with three kills (real, scaled down) | The stream of a second gateway had each once, in order. |
