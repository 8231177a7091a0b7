# Vouchers, logs of pieces and sources: an independent check

It looked for wrong answers and lost data between 6d8dad2f and 89b4df2f, by reading and by tests within one process. It ran no devnet and no simulated slot.

## Two faults at 89b4df2f

| Fault | Cause | Shown by |
|---|---|---|
| A source can put a false signature of the builder into a follower's proofs, which a checker then refuses. It is archived, and outlasts a restart with only an honest source. Payloads and 404s stay right. | A part is checked against the header's ID, which does not cover the signature. | A source that flips one bit of a true manifest's signature. It is fixed as [gateway-81](bugs/gateway-81.md). |
| One failed read makes a sound log `Damaged`, so its node gives the blob up. It takes a log that is not yet tidied. | `is_log` takes an error for "no", and the log is then parsed as columns. | `one_failed_read_does_not_make_a_sound_log_damaged`, which passes since 027e717c |

## What held

| Question | Evidence |
|---|---|
| A `Vouch` waits for the sync, and a full disk sends none. | A test |
| Repeated vouches, those out of turn and those for another slot pass no count. | A test |
| [admitted-1](bugs/admitted-1.md) stays fixed by default. | A test with the real ring among 10,000, in even bands. A builder who chooses the bands and sees the order had to serve 688 to 730 honest holders in 20 draws, and 500 may crash. |
| Vouchers reveal no secret order. | Read. A set with stakes and a network that trusts silence have none. |
| A log that is called durable survives a power cut at any step, also while it becomes columns. Its draft goes at the next expiry. | Tests, on the fake folder |
| A log that is cut short or altered gives the true blob or none. | A test |
| Files of blobs, columns and rows are as 6d8dad2f wrote them. | Both versions wrote three blobs, and all nine files had equal hashes. Older formats were not run. |
| No source causes wrong bytes, an unpublished payload or a wrong 404. | Read, and the seven tests in `hard_cases/sources.rs` |

Twenty draws cannot show 1e-9. That rests on each arc being a uniform draw, and on colluders being fixed before the randomness.

## Two costs

- **Public arcs make late corruption cheaper.** Where 240 of 400 members collude, corrupting 19 to 28 more after the randomness passes a count of members on the best arc. A secret order took 60 to 67 (a test of the rules, 20 draws). The promises exclude such an attacker.
- **A log has no parity and no spare header.** Until it is tidied, one altered byte can lose that copy. That lasts until the deadline, or after a restart before it, until the blob is read back.
