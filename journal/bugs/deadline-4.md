# deadline-4: the chain's own blobs and payloads ignored the fallback size

**Showed.** After a slot without a blob, a builder whose limit was 5,000 bytes signed a blob of 20,000 from its consensus client (real). Deniers can take every such slot, so a chain that always had long data would have no blob for as long as they liked (derived).

**Cause.** Only the queue of gateways' payloads knew the limit.

**Fix.** Both routes answer 409 with `bytes_max`, and the slot stays open for shorter data, or else goes to the rollups. It is not 413, which tells a client that no blob can ever take the data:
`examples/bft-chain` would have set the file aside for good. A blob that is signed or sealed stands if the limit falls afterwards, so a repeat still gets its header.

**Test.** `own_blob_keeps_to_the_fallback` and `own_payload_keeps_to_the_fallback` in `crates/builder/src/own_blobs.rs`.

**Cost.** Long data also waits a turn after a slot that failed by mishap. The example chain keeps its files in order and does not split them, so under a lasting attack a long file holds up the later ones. Its blocks have rollups' blobs meanwhile.

**Found by.** An independent check, by reading.
