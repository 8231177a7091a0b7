# The chain's own blobs, and evidence against a builder

**The problem.** A trial as a chain's team found three gaps. A consensus client could not hand its builder a blob. A verdict had nothing to charge by.
And when a builder signed two headers, the client got one ID and no signature, while a bad encoding left no trace at all.

## A blob for a slot

| Option | Outcome |
|---|---|
| Take the blob at the slot's start, and answer once the builder has committed | The header comes too late to bid with, and the upload is on the deadline's path. |
| Make it the first payload of the bundle | The header then depends on the gateways' offers, so those close early. Built later, as a second route: see below. |
| **Take it between announcement and start, commit at once, and keep the commitment** | Chosen. The commitment leaves the critical path too. |

Signing early must not open a way to a second header. So a slot is opened to blobs only after the builder has synced that it takes the slot on, and one lock decides
both which blob is first and whether the slot has closed. The signature is made after that decision. A slot that is given a blob carries no rollup's payloads.

## Sharing the blob with rollups

A chain with data in every slot left no slot for puts. It can now give the first payload of the bundle instead.

| Option | Outcome |
|---|---|
| Add waiting payloads to any blob that the chain gives | The chain could no longer know its blob's bytes, or bid with the header early. |
| Seal the bundle when the chain's payload comes | A client gives it on the announcement, before any gateway has uploaded. Where builders take turns, puts would starve as before. |
| Seal it at the start | The header comes too late for a block. |
| **Hold the request, and seal a quarter of the notice before the start** | Chosen. Gateways keep 6 of their 8 s, and no client can get the timing wrong. |

`case/chains_own_payload` and `tests/real-chain-staked` run it on real processes.

## The signed header in a verdict

The first version read headers back from custody after a restart. `tests/chain-interface` demands that a verdict reads the same after SIGKILL, and before any join, which that could not give.
So the header is in the verdict's record: 148 more bytes in the same append and sync. It follows the old fields, and old records read as they did.

## Evidence of a bad encoding

A custodian does not have the builder's cells with their paths. It has pieces, which the builder signs apart from the header. So the usual fraud proof, half of a line's committed cells, is not to be had.

| Evidence | Size for a full blob (derived) | Outcome |
|---|---|---|
| The decoded column | 128 KiB | Proves a wrong fingerprint, but not a wrong root: anybody can make up such a column. |
| **The 512 signed pieces of the lane, and the manifest** | 713,369 B | Chosen. It covers every way in which a lane fails. |
| **All the data columns** | the blob, and 54,933 B | Only with one band, where a parity column is computed and has no pieces. |

Bad pieces need not be one codeword, so the evidence has exactly those that the decoder took. Strands must ascend, and each piece binds its strand and lane, so an accuser cannot rearrange honest pieces. The vectors try that.

On the event stream 0.7 MB would hold up votes, so only two headers are inline. The disk keeps 32 bad encodings, which bounds what a builder can make a node store.

**Not covered.** Pages that decode to no manifest, and wrong rows, could be proven too. Neither can make a wrong "available". Peers do not show each other headers, so a builder that splits the network cleanly is caught
only by a chain that compares verdicts.
