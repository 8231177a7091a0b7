# The list of promises follows today's defaults

[The list](../tools/promise-check/storm/promises.md) was frozen at 2bef8d9, with 81 rows. An independent check held it against today's documents, and it then had 96. [The last check](the-last-promise-check.md#the-list) added ten. None was removed, and B1 to B7 are unchanged.

## Rows that changed

| Row | Change | What users gain |
|---|---|---|
| V3 | A count outlasts any 5% of crashes, and was only of its moment. | A `counted` blob survives them. |
| V4, V7 | Silence is a ground only where the network trusts it. | By default no node can be fooled through its link. |
| V5 | One of a blob's holders must live, in place of each. | A weaker assumption. |
| V9, V13 | A member that is back within 8 s, with its log, decides the open slot. V13 forbade that. | A restart seldom costs a vote. |
| V12 | A run must be able to learn of any other run of its key. That replaces "one node to a key", and the exception for three faults at once. | A standby that finds the first process is covered. |
| V15 | The blob that no denial stops goes by the links: 7 MiB at 50 Mbit/s, in place of 4. It assumes the validators' uplinks too. | More data under attack. |
| V16 | It covers members that were `unproven`. The documents' "pending" is marked as less than the row. | A chain learns that such a blob is out after all. |
| V18 | No node votes "unavailable". It was only those with a thin view. | No key votes both ways. |
| G5, G6 | A 404 rests on how far the chain has got, and needs another host's report. | No clock can cause a wrong 404. The price is a 503 at a gateway that hears nobody. |
| G17 | A put that ends in 503 is free only if it is not published ([gateway-86](bugs/gateway-86.md)). | Quotas hold on a chain that decides late. |

Five rows already differed from the frozen list:

| Row | Change | What users gain |
|---|---|---|
| B2 | The promise is the same. Its break is an "available" that is told or voted late, and was one that is recorded late. | No record is struck out, which B3 demands. |
| B6 | Only the remark after the quote. | Nothing. |
| V14 | It assumes links that carry the blob, in place of trust in silence. | False denial no longer stops a blob that members can hold. |
| V17 | A confirmed blob may be "pending" for 30 s after a restart. | "Confirmed" is never said of a file that has not been read back. |
| G5 | Its assumption is about the hosts that report, and not the clock. | As above. |

## New rows

| Rows | What users can count on | Play |
|---|---|---|
| V20 | `unproven` and `sampled` | `defaults` |
| V21 | A standby builder | `standby` |
| V22, C7 | Stakes, and a chain's own timing | `stakes`, `timing` |
| G18 | Puts in order | all with ordinary puts |
| G19 | History from sources | `sources` |
| D1 to D5, N1, N2 | Durable puts, listings and streams | `queues`, `lapses`, `backlog` |
| E1, E2 | Certificates for settlement | `signers` |

## Durable puts under kills

Twenty batchers put into five gateways, and 36 followers read three namespaces. The judge takes the truth from the accepted blobs, as custodians give them.
All figures below are **real and scaled down**: a grid of 16, with folders in memory, on a crowded machine. The programs were of f9574819 or a few minutes before it, without link-time optimisation.

| Play | Seed | Load taken | Gateways killed | Power cuts | Builders killed | Puts with a 202 | Published | Failed | Lost, twice or out of order | Longest wait |
|---|---|---|---|---|---|---|---|---|---|---|
| `queues` | 5201 | 88% | 41 | 0 | 8 | 1,622 | 1,622 | 0 | 0 | 257 s |
| `queues` | 5204 | 85% | 43 | 21 | 12 | 2,676 | 2,676 | 0 | 0 | 568 s |
| `lapses` | 5203 | 5% | 2 | 0 | 1 | 175 | 130 | 45 | 0 | 313 s |
| `backlog` | 5273 | 900% | 5 | 0 | 3 | 1,944 | 1,944 | 0 | 0 | 373 s |

**Every put that got a 202 was published or reported as failed, and every stream had each payload once and in order.** No failed put was in a blob, and no slot of these runs was busy.
`queues` offers 90% of a full blob. A killed builder makes the next blobs small, so it overloads the chain for much of the run.

**Two rows were violated, and both bugs are now fixed.** D5 by [storm-5](bugs/storm-5.md), in both runs of `queues` and both of `backlog`. D4 by [storm-6](bugs/storm-6.md). D5 was added after the first stall was seen.

## Plays that had gone stale

| Play or judge | What was wrong |
|---|---|
| `twins`, `lies` | The second builder stood by, so there was only one header, and the play passed. Its client now announces its own address. |
| `steps` | It counts witnesses' noes, in a network that no longer had witnesses. It now trusts silence. |
| All with colluders | None ran on default settings. `defaults` does. |
| O1, O3, V13 | They called two documented things broken: the end of a second process on a key, and the 206 of a gateway without a builder. |

## Short runs of the plays

These show that a play starts and is judged, and are not the check. Most had fewer slots than usual. The judge caught all 44 forgeries.

| Result | Plays |
|---|---|
| Nothing broken | `hogs`, `misuse`, `clocks`, `gateways`, `twins`, `outsiders`, `forgetting`, `homes`, `stores`, `turncoat`, `steps`, `rude`, `offline`, `upgrade` from 6d8dad2f, `sources`, `stakes`, `standby`, `signers`, `run-lab` |
| Only B2, by [runtime-27](bugs/runtime-27.md) | `timing`, which also counts it under V22, `power` and `finality`. `queues` had it once. |
| That, and B3 by [runtime-21](bugs/runtime-21.md) | `doubles` |
| Only the lab's check `available`, with 320 processes on crowded cores | `run-devnet` |
| Cut short for lack of processors | `defaults`, `batches`, `victims`, `run-local` |
| Not run | `known`, `storm`, `crowds`, `blackout`, `links`, `views`, `lies`, `detours`, `stalls`, `hour`, `run-chain`, the devnet with spoilers |

In the three storms that were cut short, the median process waited up to 7.6 s for a processor. Hundreds of members had no verdict, all in busy slots, and the judge counts a missing verdict as broken even there.
One verdict of `batches`, in such a slot, was never heard as an event, and its lost pings cost nodes with thin views their slot, as [verdict-21](bugs/verdict-21.md) says.
`defaults` got through false denial and silence, in which every honest member held the blob and other nodes missed ([storm-2](bugs/storm-2.md)). It starved before its withholding.

No play checks a certificate's signature, the contract, Nitro's API, the proof of a listing, or a source that lies. Those have only their tests in `tests/`.
