# Tables of 65,536 payloads

**The problem.** A table had at most 2,048 entries, and every proof showed all of it, because only a digest's first entry counts. With 65,536 entries that is 2.4 MB in each proof
(derived). The rule cannot simply go: if a second entry counted for a proof and not for a gateway, a payload could be both proven and denied.

So a table must let a checker who sees little of it find the one place of a digest, and a gateway that sees all of it must find the same. It must also bound what it lists. Audits and signers hash every
listed byte, and 65,536 overlapping entries of 1 GiB would be 64 TiB.

| Option | A proof shows (derived, 65,536 payloads) | Why not |
|---|---|---|
| Raise the limit | 2.4 MB | The size. It would also give old blobs with a higher count a new meaning. |
| Pages in order of arrival, where a digest counts once in each | one page of 74 kB | A digest has up to 32 places, and every record, get and 404 assumes one. |
| Buckets by a digest's first byte | 11 kB | A client can grind all its digests into one bucket. |
| Sorted pages, with the payloads in that order too | 19 kB | It scatters a rollup's payloads, so its gateway would read and archive the whole blob. |
| The old table, and a perfect hash from digest to page | 80 kB and a page | Three implementations would need it, and building it can fail. |
| **Sorted pages with offsets, behind a directory of fences and budgets** | 19 kB | Chosen. |

The fences name one page for each digest, whether or not the builder has sorted anything. Offsets keep each namespace's bytes together. The budgets bound the listed bytes in a way that one page can be checked against.
Runs are a list of their own, so namespaces take none of the 65,536 entries, and a settlement proof keeps its index of two bytes.

A proof has whole columns, so those 19 kB become one or two columns. A test holds the proof of one among 65,536 short payloads to 120 kB of JSON, at side 256. In a blob of 1 GiB a column has 2 to 4 MiB,
and a proof has two of them. No table can shorten that: a fingerprint takes a whole column.

A builder uses the plain form up to 2,048 entries, so such blobs and their proofs are byte for byte what they were. It uses pages only in version 2, since an earlier gateway finds nothing in them, and would deny what they list.
That rule for builders was not enough: in version 1 every reader now finds nothing in them too ([gateway-94](bugs/gateway-94.md)).

## What followed

- The builder's queue went through all that waited for each offer. It now keeps running sums.
- A gateway parsed the whole table again to ask whether one digest is in a namespace. That is now a binary search.
- The contract took paths of 11 nodes, and now takes 16. A deployed one still serves every plain table.
- A segment of the archive is at least one column.

## Memory

`gateway.memory_mib` and `builder.memory_mib` bound the payloads. **They do not bound the tables,** which a gateway keeps for the custody period at 48 bytes for each payload, and 8 more in its index. An hour of full tables is 1.1 GB
at 12 s a slot (derived). Keeping them on disk would put a read before every put's search for a repeat.

A validator with `gateway.enabled` kept glibc's arena for each thread, and trimmed every 25 slots. It now has a plain gateway's four arenas, and both trim after each decision.
Under 150 puts of 100 bytes a second, for twelve slots, it peaked at 595 MB (real, one run). 4bc85499 had reached 1,189 to 1,695 MB on that load, in another harness.
