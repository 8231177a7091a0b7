# What a gateway spends on a put

**The problem.** A gateway took 40 ms of CPU for each MB that it put, against a roofline of 7 (real, and derived). The code showed four causes.

| Cause | Change |
|---|---|
| Each 512 KiB had a new reader, socket and thread, and fetched the manifest again. That is over 100 kB at 128 MiB (derived). | A prompt reader waits for the next read of its blob. Neighbouring reads are joined up to 4 MiB, which also lets them go without a proof in each datagram. |
| Each put coded and hashed its columns again, to see that it has a proof. A put of 100 bytes did that for 128 KiB. | The reader says whether the columns passed. Only bytes that were rebuilt, or have stray padding, are tried again. |
| The audit hashed what puts had just compared byte for byte, on one core. | It leaves those out, and hashes the rest in eight groups. |
| Each offer took two requests. | In version 2, one client's payloads of up to 32 KiB share them. |

| CPU for each MB, ms (real) | Before | After |
|---|---|---|
| The gateway that puts | 37.1 | 28.0 |
| Another that audits and serves it | 22.1 | 20.7 |

That is one run of each, among four validators at 10 MB/s, with `blob_mib = 64`, on a machine whose load was about 600. The second run lost one slot of five. The changes were not measured singly.
**The target of 12 is missed.**

## Not done

- **One reader for all reads of a blob.** It would share a rebuild, but all reads would have one core and one stall timer.
- **Fewer syncs.** Each archived object syncs every folder above it, and a put has two small objects of its own. Half of the time that remains is in the kernel.
- **Streaming from the spool.** A durable put's payload is still read whole for each offer, within the memory that it was admitted with.
- **Hashing several payloads at once.** Keccak takes 2.3 ms for each MB, once in a put, and twice at a gateway that both audits and serves it.
