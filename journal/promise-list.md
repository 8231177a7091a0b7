# The list of promises follows today's defaults

[The list](../tools/promise-check/storm/promises.md) was frozen at 2bef8d9, with 81 rows. An independent check held it against today's documents, and it now has 96. None was removed, and B1 to B7 are unchanged.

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
