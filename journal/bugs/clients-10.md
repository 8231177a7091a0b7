# clients-10: naming more gateways makes a long get fail

**Showed.** 32 MB at 7 Mbit/s came from one gateway in 38 s, and failed after 66 s with three.

**Cause.** After each 3 s one more download shared the link, and each had a fixed time.

**Fix.** In both clients a download fails only if 256 KiB take it over a minute. Of downloads that have run side by side for 3 s, one goes on. Another is begun again if that one fails, or falls below half of the other's pace. Never to call a second gateway while bytes come was rejected, since a liar could then hold a get by dripping.

**A first fix failed.** It let any two downloads compete. A tester showed that a liar with an endless answer then had the honest one set aside for half an hour. Only those of the shortest declared length compete now.

**Not covered.** Both still give up after 180 s without an answer, though a gateway on a very late chain waits longer.

**Test.** The tests of `race.rs` and `download.rs`, and `downloads.test.ts`.

**Cost.** Each further gateway shares the link for about 6 s. TypeScript waits 180 s for an answer to begin, as Rust does, and not 60 s, which was before a gateway gives up.

**Found by.** A tester, on real processes.
