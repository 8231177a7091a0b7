# The archive is a ledger

**Problem.** An independent check followed the guide for rollups on f4c723d, and got wrong 404s and lost payloads in seven ways. Each had
passed our tests, because each took a claim about the archive from somewhere other than the archive.

| The claim | Came from | So that |
|---|---|---|
| No later slot has started | the clock, read before the join | a clock 20 s slow denied every new payload |
| Nothing lies before this slot | the setting `first_slot` | a second gateway denied what its own archive had |
| This is the slot's record | whatever the client said last | one `previous: null` overwrote the history |
| This blob is archived | a marker, written once | rot went unnoticed until custody had ended |
| The archive cannot be read | a flag that a *write* had failed | gets failed with the payload on disk |
| The payload was left out | one slot's decision | it was offered again while a later slot had it |
| The archive is safe here | its default place in `data_dir` | the documented repair of a node deleted it |

Now a slot counts only once its record is in the archive, and a record is written once. The 404, the second offer and the refusal of a
false decision all read those records. Flags remain for one purpose, which is to say whom not to wait for.

## Where a ledger begins

A gateway that is younger than its chain cannot have the early records, and a rollup needs a 404 to get past a batch that was withheld.

| Option | Verdict |
|---|---|
| Keep the setting, and read the archive first | It mends the case. With a digest's pointer lost too, the setting still denies it. |
| No beginning: a 404 needs every slot since genesis | Safe, and what happens by default. Most gateways would never give one. |
| The first gateway writes its first slot by itself | An archive that was emptied or not mounted would begin anew, and deny everything. |
| **A command writes it into the archive, once** | It is refused if the archive has earlier payloads. It cannot be moved past a gap. |

## When no later slot can have started

A client that lags by 20 s and a clock that is 20 s slow look exactly like a healthy gateway, so no rule can do without both. What can be
had is that either alone is enough, and that neither matters for a payload that is in this archive.

My first draft waited for a slot that *started after* the question, which allows an error of a whole slot. Then each 404 of a client that
asks in sequence takes 12 s, and a batcher that posts false commitments could hold up a rollup's nodes. I dropped it unrun. The rule now
adds 4 s to the later of the two times. The chain's time comes from the most punctual announcement of the hour, and is carried to the moment
of the question by the monotonic clock. The list in a join does not count, since it can be a slot old. That removed the special case for a
gateway that has just started.

## Noticing loss

A missing object looks like one that was never owed. To look up the pointer of every digest in every table would cost up to 2,048 reads a
slot, mostly for strangers' payloads. So each put leaves a *receipt*, whose name is all that matters, and a check lists one folder. A receipt
says what is owed, where the old marker said what was done. A gateway also remembers the receipts of the last hour, so an archive that is
emptied under it fills up again. If it is emptied *and* the gateway restarts, nothing knows what was owed, and gets say 503.

Writing back on a get would have been less code. But nobody gets a batch in its hour unless a node happens to sync, and on an open gateway
strangers could make it archive everything. A get only asks for a check.

A damaged archive gives 206 and not 503, or a load balancer would drop all its gateways for one lost slot.

## An index that does not fill up

After a week of full tables, the Bloom filter took 82% of unknown digests for listed ones. The figures here are *derived*.

| Option | Cost after a year of full tables | Verdict |
|---|---|---|
| A filter that grows | 16 GB of memory, and a start reads every record | Not built |
| An object for each listed digest | 15 million writes a day, and a missing one proves nothing | Not built |
| An embedded database on the gateway's disk | 80 GB, in a second place that can rot | Not built |
| **Sorted pages in the archive, for each 4,096 slots** | 110 MB of memory, 86 GB in the archive, and 640 reads of 16 KiB for a 404 | Exact, and a start reads one object for each 14 hours |

With a week of full tables in memory (103 million digests), every search in the test was exact. The reads for a 404 grow with the ledger's
age. If that comes to matter, volumes can be merged.

## Measured

All *real*, with 24 nodes on one machine. Each is a case in `tests/operator_cases`.

| Case | On f4c723d | Now |
|---|---|---|
| `slow_gateway_clock` | 56 of 56 got 404 | none |
| `ledger_origin` | 8 of 8 Keccak gets got 404 | all are served |
| `contradicted_ledger` | `previous: null` was taken | five lies get 409, and no object changes |
| `damaged_archive` | 32 of 32 gets got 503 | all are served, and damage after custody shows unasked |
| `lost_data_dir` | the folder came back without its lock | the node stays unhealthy, and all are served after a restart |
| `unwritable_archive` | 40 of 40 got 503 | all are served |
| `late_decisions` | 4 payloads were published 6 times | 4 times |
| `stalling_builder` | 70 puts missed the next builder's slot | all are in it |
| `ledger_index` | a near miss got no 404 | 404 |
| `eager_decisions` | 412 after a join; a decision was asked for that would be refused | neither |
| `keccak_limit` | 130,673 bytes were confirmed | 413 |

`retrieval/histories` drives three real gateways on two archives through 10,000 seeded histories (*simulated*, 5 minutes of processor time).
They confirmed 129,000 puts, served 1.8 million gets and refused 30,000 lies, with no wrong 404, wrong bytes, loss or false record. It
keeps five planted faults, at the seams. I also broke the gateway's own code in 14 ways, once, and ran 600 histories on each:

| Bug | Histories that failed |
|---|---|
| Only the clock is used; only the chain's time; no 4 s are added | 136; 20; 1 |
| Gaps are ignored; a record that is not yet archived may deny | 332; 2 |
| A damaged page of the index reads as empty; its slots stay settled | 106; 210 |
| No digest is checked; no object's hash | 246; 487 |
| `previous` may skip a record; a record is written though the archive could not be asked | 19; 1 |
| Receipts are not remembered; the last hour is not checked | 18; 154 |
| A put does not watch the slots in which its offer stood | 47 |

Nothing has been measured against a remote store, or with 32 MiB blobs. A put now makes four more requests in sequence than it did.

## What went wrong

- I meant to end with less code. `retrieval/` grew from 1,200 lines of code to 1,650. Checking, mending and the index are new, and the
  cases that went were short.
- The histories passed at the first try, and reading the guide again as an operator still found five faults. A first slot mistyped into the
  future left no gap. Every restart of a mirror would have paged. A check could meet a put half written. Strangers' searches shared a queue
  with every read. And the list of peers, too, brought a removed `data_dir` back.
- One history in 10,000 then published a payload twice, and only in some runs, since a seed does not fix the order of simultaneous tasks.
  A late decision had made the gateway renew its offer just as the builder took the payload. It now leaves a standing offer alone in the
  last 2 s before a slot. An offer that takes longer than that to arrive can still do it, which costs a second copy and nothing else.
- A gateway cannot tell a false decision that nothing contradicts. Written once, it now stays until an operator removes it.
