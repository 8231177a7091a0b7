# Probing the path with the longest datagram

**Problem.** A seed is 1,469 bytes in IPv4 and 1,489 in IPv6. A builder behind a path of 1,460 published nothing, and a validator behind one of 1,420 got no seed, while both
doctors passed (*real*). The check `mtu` looked only inwards, only after an accepted blob, and was content with a header's 1,325 bytes.

| Option | Verdict |
|---|---|
| Cut shorter seeds | A distributor drops a seed whose length is not the one that follows from the grid. It needs a new format. |
| Ask the kernel for the path's MTU | It knows only what ICMP tells it, and the paths that fail are those that send none. |
| A padded `TALKREQ` | discv5 reads 1,280 bytes at most. |
| A new message at the protocol's port | The doctor has no key. Sending from that port also opens a NAT that [the check at a start](bugs/admitted-19.md) must find closed. |
| **A probe and an echo of their own at discovery's port** | No key, session or new port. A node of 4bc85499 ignores them. |

A length is too long if it is lost three times, each just before a short probe that is not. The search for the size tries seven lengths at once. Probes may be fragmented exactly as seeds may, so they
fail only where seeds would. A running node asks three validators and a boot node each minute. One that passes clears it, and two must fail before it complains. An echo has at most three times its probe's bytes, and a node sends 2,000 in a slot.

Wrong guesses: the first search gave up when its peer began to decide a slot, and so never named a size on slots of 6 s. And with one witness, a sound node blamed its path to a neighbour whose own was narrow.

A builder whose last three blobs have failed now fails the check `delivery`. It gives the strands that it sent, the validators that it knew and that said "done", the sends that were refused, and any check that explains those.

## The sizes that a new format needs

In version 1, blobs do not pass a path under 1,469 bytes that drops fragments. These are the payloads that would fit (*derived*):

| Path | IPv4 | IPv6 |
|---|---|---|
| 1,400 | 1,372 | 1,352 |
| 1,280 | 1,252 | 1,232 |

| Kind, at side 512 | Payload now | For 1,400, both families | For 1,280, both families |
|---|---|---|---|
| `Seed`: 33 and a multiple of 64 | 1,441 | Shards of 1,280: 52 needed, not 47 | Shards of 1,152: 58 needed. IPv4 alone allows 1,216. |
| `Piece`: 1,204 and a path | 1,316 | Fits | 84 less: pieces of 896 bytes, or the strand's proof sent apart |
| `Streamed`, with its origin | 1,318 at most | Fits | 86 less, likewise |
| `Page`: 1,201 and a path | 1,329 | Fits | Shards of 896 bytes |
| `Cells`, a pair: 1,055 and a path | 1,311 | Fits | Single cells (831), or a shorter path |
| `Fetch` for 16 datagrams | 1,234 | Fits | 79 bytes of padding for each, not 80 |

Version 2 has the sizes for 1,400: shards of 1,280, and no datagram over 1,352. A strand then takes 55 datagrams and 73,755 bytes with IPv4's headers, for 50 and 73,450 (*derived*). This table missed
the pages of side 1,024, and those of [tall grids](tall-grid.md). The simulator now asserts the limit for every datagram of an honest party. A path of 1,280 would need new pieces, pages and pairs, so there the node names the path.

**Test.** `narrow_paths` in `tests/operator_cases`.
