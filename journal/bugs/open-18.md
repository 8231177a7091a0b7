# open-18: a gateway's rations of memory add up to over 500 MB

**Showed.** Eight keys at once left Nitro streams open, put whole blobs, stalled in uploads and read no answers. The gateway reached 655 and 634 MB (real, two runs).

**Cause.** Each kind of payload had a ration of its own: 196 MiB of waiting puts, 80 of uploads, 112 of gets and 128 for slow readers. Nitro's route added 48 of requests, 64 of streams and 64 for slow readers.

**Fix.** Each ration owns what its longest claim needs, and borrows the rest from one budget of 100 MiB. Together they hold 320 MiB at most, as `crates/gateway/src/memory.rs` lists. Nitro's requests and slow readers share the other routes' rations.
A ration that cannot borrow works as a smaller one, so none waits for another, and none revokes another's claims. The same load now peaks at 402 MB (real, one run on a busy machine).

**Rejected.** One ration for everything: an upload would wait for room that its own waiting puts hold, and gets, which can wait, would take all room from puts, which cannot. Smaller fixed rations: a lone client could no longer have two whole blobs waiting.

**Cost.** Five whole blobs can wait, and not six, and only two while the other rations have borrowed everything. Slow readers keep 32 MiB and not 192, so more of their answers are made again up to 64 times. A long request to Nitro can wait for other routes' uploads.
Each 12 s of `patience_s` over 60 adds a blob to the 320 MiB, since puts that may wait longer are more. All these are derived.

**Not covered.** The cache and the reads from custodians keep their own bounds, and the types do not tie a payload to its claim. Connections are [ports-21](ports-21.md).

**Test.** `every_ration_filled` in `tests/operator_cases`, and those in `crates/http/src/budget.rs`.

**Found by.** An independent check.
