# Other gateways give bytes, and never records

## The problem

After the hour, a gateway gave 503 for any payload that its own archive lacked. A rollup's new node could sync only from a copy of somebody's archive folder.

## The design

A commitment has its payload's digest, so bytes need no trust. A gateway asks its sources by the ordinary `/get`, checks the digest, and keeps a copy. It asks before it searches a ledger with gaps, because that search waits 24 s for them to close.

At first a ledger that began late still gave its Keccak 404 if every source gave one too. A sole source could so deny an earlier batch, and now the answer is 503.

## What a source cannot give

Records were to come from sources too, to close gaps. That lost by argument. No header names an earlier one, so a record cannot be checked against anything that the gateway has. A source that says "this slot had no blob" would cause a wrong 404.
Asking two does not help, as either may be the liar. Only the consensus client can vouch for an old decision, and the chain interface asks it for the last hour's only. With that decision, a source's proof of the table would make the record. That is not built.

Nor can a source show that a payload was published. Its proof needs the header that the chain accepted, and a generic commitment has only the one that the batcher chose. So a source that colludes with a batcher can have a follower serve a withheld batch,
which gateways with the whole ledger deny. That is [gateway-77](bugs/gateway-77.md), and it has the same remedy.

## Results

In `tests/history` a follower derives every batch beside a source that denies, garbles, pads, cuts short and stalls (real, scaled down).

A new follower fetched, checked and kept 200 payloads of 1 MB from another gateway over loopback, beside a liar (real, three runs each, on 32 shared cores). The goal was 100 MB/s, which one get at a time misses.

| The machine's load average | Eight gets at once, MB/s | One |
|---|---|---|
| 56 | 195, 347, 394 | 53, 52, 63 |
| 127 | 71, 64, 71 | 18, 14, 16 |
