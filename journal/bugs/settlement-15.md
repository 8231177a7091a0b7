# settlement-15: one builder shrinks Nitro's batches to 75 bytes

**Showed.** A builder answered every offer with 413, and the limit fell from 32,720 bytes to 75 (real).

**Cause.** The gateway passed that answer on for a payload of any length, and each one halved the limit.

**Fix.** For a payload of up to an eighth of a blob the answer counts as none, and the payload is offered in the next slot. So the limit stays at a sixteenth or more.

**Test.** `a_builder_cannot_call_a_modest_payload_too_large`, among the gateway's histories.

**Cost.** With a `holdable_bytes` under an eighth of a blob, such a put waits and is not refused at once.

**Found by.** A tester, on real processes.
