# One ration, and work that is never dropped when it is nearly done

**Problem.** An independent check overloaded a gateway (real). At 1,600 puts of 200 bytes a second, where blobs take 170, confirmations fell to zero. At 130 gets a second, where it could
serve 85, it served none. Both had one cause. A newcomer always got a place, and the busiest key lost its *oldest*, which was the call nearest to its end. Nine files shared
things out among clients by five different rules, and about 16 bugs had each added another.

## The ration

`http/src/ration.rs` now shares out connections, calls, the memory of uploads and answers, the bytes of waiting puts, reads, and the lanes to a builder. It has three rules.

| Rule | What it replaces |
|---|---|
| A party gets more only while it would hold at most `alpha` times what is free. | The halves of `shares`, the threshold and the *light* clients of `admission`, and dropping the oldest call |
| The waiting claim of the party that would hold least is granted first. | First come, first served, and the race for memory in `answers` |
| A claim is revoked only while it depends on its client: if that is behind its pace, or holds over twice what the newcomer would. | Longest queue drop in `places`, and the stalls, idlers and parts of `answers` |

Room is claimed *before* work begins, and a refusal costs nothing. An upload claims its declared length, where it used to grow until something was cut off. A get claims its memory
before it reads, and keeps that claim while it is sent, where it used to be read, dropped, and read again. A connection whose call has been taken on cannot be closed, and calls are limited to what the files allow.
A party whose claim has waited 5 s is refused more at once, so a queue stays short in time whatever each call costs.

Gets of one payload share a read. A first form shared it among all payloads in the same columns, and with it an audit's word that one of them was listed falsely. The gateway's histories
found the wrong 404, in 16 of 10,000.

An answer that loses its memory is made again when its client reads on. That makes revoking harmless, so the grace could fall from 10 s to 2 s, and the memory from 16 whole blobs to four.

| Option | Why not |
|---|---|
| `tower`'s limits, with one for each key | They know no weights, and a fixed limit either starves a lone key or lets a few fill the gateway. |
| `governor` for quotas | It has no refund, and no state that can be saved, which are most of that file. |
| Dropping the newest call in place of the oldest | It ends the collapse, but keeps the other four rules. |
| Spooling unread answers to disk | It only moves the bound, to a disk that verdicts need. |

### What an independent check found in the first form

| Fault | Cause | Fix |
|---|---|---|
| Eight clients with one put of over half a blob each shut out a quiet one: 30 of its 30 puts were refused, where none had been (real). | A party's only claim was exempt from the threshold, so six took everything. | The exemption ends at a reserve of an eighth of a blob. None of 30 is refused beside 200 such clients (simulated). |
| Beside 24 keys that each read an answer in 26 s, another would wait about 130 s (derived). | A download could keep its memory for 30 s, and equals take turns. | It is 10 s. The other key has its answer within 36 s (simulated). Many keys that each read in just under 10 s still make a queue. |
| A proof of a whole blob got 503 after 30 s beside two downloads of one other key (real). | The claim that would hold least went first, so smaller ones passed it for ever. | Claims of over a 32nd of the capacity rank alike. It is granted within 15 s beside eight busy keys (simulated). |
| A slow reader's answer was made up to 64 times. | It kept a 64th. | It keeps an eighth, from a ration of four blobs. 24 slow readers cost under ten makes each (simulated). |

### The senior claim

Ranking large claims alike still let small ones pass a large one for ever ([gateway-79](bugs/gateway-79.md)). That rule is gone. The claim that has been first in its line for longest is now *senior*, and those that pass it must together leave it room,
as in a batch scheduler's backfilling. It then waits only for claims that are older than it. Beside 40 keys with a small claim each it is granted within 15 s, and 18 of 144 stay in use meanwhile (simulated).
To let an old claim simply go first lost by argument: every small get would stop until the large one fitted.

### The link to the custodians

It was shared equally among reads, so five keys with 40 small gets each left a quiet key's get of 33 MB a 32nd ([gateway-75](bugs/gateway-75.md)). It is now shared among keys, and each put's read counts as one.
Shares by length lost: four whole gets would slow the read that confirms a put of 4 MiB from 1.7 s to 11 s (derived).

## The builder's queue

Blobs are filled a slot at a time, and not claimed, so the queue cannot be a ration. It had debts at two levels, light and modest clients, waivers for the express lane, and turns that could be given up. Most of that
mended what debts did to a gateway's other clients (gateway-15, gateway-58), and debts are unknown to the next builder in any case. So **each blob is now shared out anew,** and only large payloads have a memory: a sender's next
one waits as many slots as its fair share takes to add up to a blob. The price is that one builder no longer evens out, over many slots, a sender whose payloads are each a bit more than its share.

Where decisions come late, a builder does not know the blob before its own, and large payloads get two slots in four by the clock. A put no longer waits for the decision on a slot whose builder never had it. Together
those close [admitted-13](bugs/admitted-13.md).

Two of the nine files stay as they were, because they share out things that are not held: `turns` a processor's time, and `backlogs` the share of a link that TCP gives each connection.

## Size

**The aim was half, and is missed: the code is a third smaller by the first count, and an eighth smaller like for like.**

The first count is `wc -l` of the nine files at 0cca2d5f, with comments, blank lines and the 300 lines of tests that were inside them. The successors' tests have files of their own, and some of their types do, which flatters it.
So the second count stops each file at its tests, and adds those types: all of `http/src/party.rs`, `builder/src/offer.rs` and `gateway/src/refusal.rs`.

| Files | 0cca2d5f | Without tests | Now | Without tests |
|---|---|---|---|---|
| `queue`, and `large`, which it took in | 610 | 608 | 392 | 390 |
| `places` and `shares`, now `ration` | 285 | 270 | 360 | 358 |
| `answers` | 505 | 298 | 104 | 102 |
| `admission` | 250 | 189 | 136 | 134 |
| `quota` | 134 | 119 | 132 | 130 |
| `backlogs` | 92 | 92 | 93 | 93 |
| `turns` | 89 | 89 | 89 | 89 |
| Types that moved out | | | | 150 |
| **Sum** | **1,965** | **1,665** | **1,306** | **1,446** |

Neither count has `uploads` or the lanes in `gateway/src/offer.rs`, which were not among the nine, nor two things that are new: the order of durable puts (`queue/lines.rs`, 30) and the link's shares (`custodians/shares.rs`, 49).

One cause could still be removed. The queue remembered the links of all offers that it had turned away, to find the front of a long line ([storm-5](bugs/storm-5.md)). The gateway knows that order, and now says it.
That took out `queue/holes.rs` (123 lines, which an earlier count had left out) and 23 lines of the queue, and added about 15 to the offers.

### No rule is dead

To reach 982 lines, another 324 would have to go. So we switched off 25 rules, one at a time, and ran the tests near each (simulated).

| Where | Rule | Without it |
|---|---|---|
| `ration` | The senior claim; renewing a party's turn | A large claim is passed for ever. |
| | Laggards wait behind others | Forty keys that read nothing hold up another's answers. |
| | A far larger party gives way; overdue connections go first | A small claim waits for a hog; idlers keep a burst out. |
| | The reserve | Clients with one large put each shut out a quiet one. |
| `answers` | The ration of parts | A slow reader's answer is made too often. |
| `admission` | A payload counts as the part of a blob that it uses up | More is taken on than the blobs hold. |
| `backlogs` | All of it; the room beside an upload; sharing that room | A quiet client's upload misses the slot, or the uplink idles. |
| `queue` | The modest clients' half; counting it before a refusal; a client's wait between large payloads; refusing hopeless offers | Modest puts or the largest payload starve, or a gateway exceeds its share. |
| | Those who were served go last; urgency | Some gateways have no turn; urgent puts do not pass their equals. |
| | No two large payloads in a row; two slots in four on a late chain; gateways' turns by the clock | Whole blobs take over their share, modest puts lapse, or a liar takes another's turn. |
| | Tickets | A long line leaves blobs half empty. |

Four more failed no test: a long payload's lead, a gateway's wait between large payloads, the turns before the wide lane, and refusing a party with a standing queue. Each has a case in which it matters, and now a test of that case.
Quotas are a documented feature, and `turns` is all that bounds what strangers cost a port.

So the rest can shrink only by promising less. The largest step would be to refuse payloads of over half a blob, which saves about 90 lines (derived). That is not enough, and breaks clients that follow the manual.

## Measured

*Real*, on loopback with blobs of 32 MiB, on a busy machine. The earlier figures are the independent check's, with the same scripts.

| Load | Before | After |
|---|---|---|
| 1,600 puts of 200 bytes a second from eight uneven keys, with 16,384 files | 906, 24 and then no confirmations a slot; 84% got no answer | Every blob has 2,048, and 16,372 were confirmed from eight blobs. All others got 503, with a median of 30 ms and a p99 of 1.1 s. |
| Gets of one payload of 50 KB, from custodians | None served at 130 a second | 820 served a second at 850 |

A busy key's confirmed puts then take up to 58 s, since they wait behind quieter keys'.

### With tickets

*Real*, on loopback at 327f96d8, one run each, on a machine with three times as much work as cores. Puts are `tools/put-load --slots 8 --modest 0.05 --seed 41 LOAD`, with blobs of 8 MiB.

| Offered | Confirmed, refused | Fill of a blob: least, median | p99 of a refusal |
|---|---|---|---|
| 105% | 501, 0 | 99.0%, 99.8% | |
| 300% | 560, 869 | **0%**, 99.8%. This run failed the devnet's checks. | 64 s |
| 1,000% | 635, 4,111 | 99.7%, 99.9% | 4.2 s |

Beside 64 busy clients the three modest ones want about their fair share, and 5 or 6 of their 22 puts were refused.

`tools/get-load --slots 2` served 794 and 1,039 gets a second to 2 clients, 1,376 and 1,104 to 5, and 1,097 and 886 to 20, with no refusal and no wrong byte. **The last is 20% under the peak.** Those clients share the gateway's cores, so the runs
do not show whose loss that is. In virtual time, `gets_past_the_capacity_cost_no_goodput` holds a whole gateway within 10% at ten times its capacity (simulated).

The two runs that fell short were made once more, with the same programs, on a machine that was less busy at first (real). At 300%, 616 puts were confirmed, every blob was at least 99.3% full, and the checks passed.
Five clients had 1,544 and 1,401 gets a second, and twenty had 1,477 and 1,395, which is within 5%. That points to the machine's load as the cause, but does not prove it.
