# The archive keeps columns

**Problem.** Custodians keep a blob for an hour, and a new rollup node must read everything since genesis. What comes out of
an archive must be provable too, and a missing object must never look like a payload that was not published.

## What to store

| Option | Cost | Verdict |
|---|---|---|
| One object for each payload, by its Keccak, as eigenda-proxy has | The least. | It cannot give a proof. |
| The same, with the payload's proof in it | A proof needs [whole columns](proofs.md), so a blob of 2,048 small payloads would take 256 MiB or more (*derived*). | Not built. |
| **Runs of whole columns, up to 512 KiB, and the manifest** | A lone small payload brings up to 512 KiB of its neighbours. A blob never costs more than its own size. | The archive and the custodians give the same thing, so one path reads, checks and proves from both. |

The layout has no object that is ever changed, so gateways share a bucket with no locks. `object_store`'s local folder does
not sync unless it is told to. It is told to.

## A 404 after the hour

*The filter filled up and `first_slot` gave wrong 404s. [The ledger](ledger.md) has replaced both.*

An absent `payloads/KECCAK` object proves nothing: it may have been deleted, or the bucket may be the wrong one. Absence has to
come from the records of *all* slots, and those are chained by their numbers, so a deleted record is a gap.

| Option | Verdict |
|---|---|
| Never say 404 of a Keccak commitment | Safe, but the Alt-DA API needs the answer. |
| Keep every digest in memory | It grows by 30 MB a day at 256 payloads a slot (*derived*). |
| Search summaries in the archive at each miss | Anybody could make a gateway read years of them. |
| **A Bloom filter of 16 MiB, rebuilt from the records at start** | Its one error turns a 404 into a 503. |

The price is that a start reads one small object for each slot since `first_slot`, 64 at a time. At 20 ms a request that is
2 s for each day of history (*derived*). Only the 404 for an unknown Keccak commitment waits for it.

## Measured

`tests/archive` (*real*, 24 nodes at grid 16, 60 s of custody, moto) confirms about 80 puts while two gateways and the store are
killed and frozen. A fresh gateway gave every one back under both names after custody had lapsed, and so did a gateway that had
copied everything and been away. With a third of the objects damaged, 36 of 130 gets were 503 and the rest were right.

On a devnet (*real*, 8 nodes at grid 256, full blobs of 8 MiB, 40 ms round trips, a local folder), the committee's median
verdict came 0.7 to 1.2 s into the slot:

| Put | Confirmed, from the slot's start | The archive grew by | A get from it took |
|---|---|---|---|
| 1,000 B | 1.34 s | 585 KB | 7 ms |
| 128 KiB | 1.25 s | 561 KB | 2 ms |
| 4 MiB | 1.30 s | 4.8 MB | 17 ms |
| 8 MiB | 1.62 s | 8.4 MB | 32 ms |
| 60 of 128 KiB at once | 1.34 s at the median, and 1.64 s at most | | |

It has not been measured with 32 MiB blobs, or against a remote store. `tests/gateway-under-fire` (*real*, 400 nodes on 8 cores)
read all 110 payloads back from both gateways. Squeezed onto 4 busy cores, most of its slots had no quorum, and I stopped it.

## What went wrong

- I dropped the old rule that nothing is read without peers. A fresh gateway's first read then had nobody to ask, and ran out its
  12 s. Following the guide word for word showed it.
- The count of unsure slots included the one whose table was being read, so it flickered once a slot. It now leaves that one out.
- `tests/archive` damaged a random third of the objects and expected a 503. Once, all 137 gets succeeded. We suspected that custody had
  not lapsed, but the store's log showed one read of a segment for each get. The payloads lay in six segments, the draw had spared them
  all, and the catalogue's memory stood in for the damaged records. The test now damages every segment in each of four ways, and every
  get must fail, which also proves that no cache or custodian answers.
