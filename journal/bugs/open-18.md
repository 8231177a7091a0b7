# open-18: a gateway can exceed 500 MB

**Showed.** Eight keys at once left Nitro streams open, put whole blobs, stalled in uploads and read no answers. The gateway reached 655 MB (real, one run). Thousands of small puts have taken one to 515 MB.

**Cause.** Each kind of payload has a ration of its own: 196 MiB of waiting puts, 80 of uploads, 112 of gets, 64 of cache and 128 for slow readers. Nitro's route adds 48 of requests, 64 of streams and 64 for slow readers. Connections are bounded only by their number.

**Open.** No fix was built. One budget for all would have to hold the waiting puts, the cache and a proof of 96 MiB at once, which leaves less than an upload of a whole blob needs beside the process itself and its reads (derived).
It would also have to revoke a stalled claim of one kind for a waiting claim of another, and never let an upload wait for room that it holds itself.

**Test.** `every_ration_filled` in `tests/operator_cases` is expected to fail.

**Found by.** An independent check.
