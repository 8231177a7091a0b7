# proofs-14: the light client and the page read an HTTP answer of any length

**Showed.** By reading. It is [proofs-6](proofs-6.md) in the second implementation, and the page asks gateways that it need not trust.

**Cause.** `Api.fetch` took the whole body at once.

**Fix.** It reads at most 64 MiB, which is more than the longest proof.

**Test.** "an endless answer is not read to its end", in `clients/typescript/test/reader.test.ts`.

**Cost.** None.

**Found by.** The review.
