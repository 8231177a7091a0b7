# Namespaces are empty entries in the table that blobs already have

## The problem

Nobody could list one rollup's payloads. A listing must be provably whole, and blobs, commitments, archives and gateways of earlier versions must stay right.

## The options

They lost by argument.

| Option | Verdict |
|---|---|
| A second version of the table, with a namespace in each entry | An earlier gateway reads an unknown version as a blob that lists nothing. It would write that into its ledger for good, and give wrong 404s for everybody's payloads. |
| A prefix inside each payload | The digest would bind the namespace. But a whole listing would take the first bytes of every payload, which is most columns of the blob. |
| A directory as the blob's first payload | Compatible. But it is not in the ledger's record, so each listing would need a read of the blob, and old slots would have none. |
| **An empty entry, whose digest field names the namespace of the entries after it** | Chosen. It costs 36 bytes for each namespace in a blob. |

Earlier readers already ignore empty entries. Records keep the table's bytes, so a ledger that an earlier version wrote lists namespaces too. The proof of a listing is the existing proof of the table's columns.

## The same bytes in two namespaces

Only a digest's first entry gives its place. If it also decided the namespace, whoever saw a payload could keep it out of its stream by offering it first under another name.
So a builder queues a digest once for each namespace, and any entry makes it a member. The bytes are then in the blob twice.

## The stream

It has no queue. Each event is made from the ledger when the client has read the last, so resuming, catching up and following are one loop. A slot is listed on the grounds on which a generic commitment is denied, since an omission is a denial.

## Following one namespace without whole blobs

A gateway reads every blob whole only to find false listings while it can. To skip that is safe, since a listing that has not been read gets a 503. And the namespace's own bytes are archived, so its false listings are still refuted.

It cannot be free. A Keccak commitment names no namespace, so a builder can list a withheld digest anywhere in a blob, and only those bytes refute it. Without them op-node would stall at that batch for good.
To read only the listings that somebody asks about fails too, since a node that syncs asks after the hour. So `archive.audit` is on by default, and a rollup that derives from listings can turn it off.
It then reads 512 KiB and its own segments of each full blob, in place of 32 MiB (derived).
