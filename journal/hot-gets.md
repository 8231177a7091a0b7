# Gets of new blobs come from what the audit has just read

## The problem

Each get of another archive's payload was a read of whole columns from the custodians, so a gateway's link allowed about 85 a second. Yet it had just read the same columns for its audit.

## The options

| Option | Verdict |
|---|---|
| Keep payloads by digest | It saves the hash too. But each payload's first get reads its columns again, so 2,048 small ones would take two slots of the link (derived). |
| Archive what is got | The archive never deletes. |
| **Keep the last two slots' reads in memory, up to two blobs** | Chosen. It is a layer before the custodians, so the ledger and the archive know nothing of it. |

## Results

`tools/get-load --slots 2` has five keys get payloads of 50 kB from the newest full blob, skewed to a few, and checks each answer (real, on loopback, three alternate runs).

| | Generic, a second | Keccak, a second | Peak memory, MB |
|---|---|---|---|
| 6d8dad2f | 67, 69, 67 | 65, 63, 65 | 89 |
| With the cache | 5,476, 5,894, 5,893 | 5,133, 4,810, 5,030 | 273, with a get of a whole blob |

## Reads and the committee

Readers asked the custodians for 20 times what was written, with the lab's default skew: `[reads] per_second = 427`, or 53 at grid 64. Figures are the committee's p99 in ms (simulated, each run cut just after its last deadline).

| Run | Without reads | With |
|---|---|---|
| `ruthless` at full size, seed 918273, slot 1 | 3,289 | 3,286 |
| `ruthless` at grid 64, four slots, seeds 771 and 772 | 1,777, 1,769 | 1,801, 1,757 |
| Everybody honest, likewise | 1,013, 1,010 | 1,018, 1,015 |

The readers pay for that. At full size, 19 of about 1,750 reads ended before the deadline, and those had begun in the slot's first 90 ms. The run was cut there, so it does not show how soon the rest are served.
At grid 64 a read's p99 was 1.7 to 2.1 s under attack, and under 0.4 s without (seed 771).
