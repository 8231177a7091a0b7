# An archive finds its own puts, and only a command names it

## The problem

When the archive and `data_dir` both go back, nothing on the host shows which puts were confirmed since. The gateway guessed at that from four signs, among them a file's birth time and the delay of decisions, and then copied the hour's blobs whole.
A snapshot showed no sign ([archive-26](bugs/archive-26.md)), and a healthy standby showed one ([archive-48](bugs/archive-48.md)). It also guessed whether an archive without an identity was new, old or unmounted, by five rules ([archive-34](bugs/archive-34.md)).

## Restores

Only the chain remembers, so the chain's tables now say whose a put is. A put that names no namespace is offered in `archive-IDENTITY`. Every start copies what the blobs from before it list there, or in a namespace of its log, unless a receipt covers that.

| Option | Why it lost |
|---|---|
| More signs | A snapshot of both volumes gives the inputs of a gateway that was only down. |
| Copy the hour whole at every start | Up to 10 GB of others' payloads for each restart, kept for good (derived). |
| Keep the own namespace at all times, like `archive.namespaces` | Anybody can put into a namespace, so a stranger could add 240 GB a day (derived). Now it is an hour's blobs for each start. |
| Anchor the log's head in a blob | It shows that something is lost, and not what. |
| A namespace for each gateway's key | A standby would not find the puts of a gateway that is gone, and a key can change. |

All lost by argument.

**Costs.** Each archive takes one of a table's 2,048 entries, and anybody can see which payloads share an archive. A payload within 36 bytes of a whole blob leaves no room for the marker, so a start copies every such blob of the hour, whoever put it.
[archive-26](bugs/archive-26.md) lists what is not covered.

## Identity

`begin-ledger`, which the manual already had as a step, gives an archive its identity. So do `join`, the devnet and the new `adopt-archive`. A gateway writes one only from a mark that a command has left.

| Option | Why it lost |
|---|---|
| A gateway with an empty `data_dir` names an empty archive | A new host whose volume is mounted late is in just that state, and would confirm puts into the folder under the mount. |
| The identity is a setting | It is one more value to copy between hosts, and every released configuration lacks it. |
| Write nothing at all to an archive that has no identity | If the true one is lost, the last hour can be saved only now. So it still gets records and repairs, but no put, and it justifies no 404. |

**Cost.** A gateway that was started without `begin-ledger` used to take puts. On a new archive it now answers 503, and names the command.

## What earlier versions stored

`retrieval/migration.rs` gives receipts to fetched segments that had none. The other differences were not formats. An old slot may lack its table or its skips, which the checks treat as they would for any slot.
One fallback is left, for an S3 prefix that was percent-encoded. To migrate that would copy the whole archive.
