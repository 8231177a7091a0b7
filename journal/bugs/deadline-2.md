# deadline-2: with a short deadline, a silent quarter stops the chain

**Showed.** With 192 of 256 validators and a deadline of 1.5 s, no member said "available" of an empty bundle.

**Cause.** A member began to download at a fixed 900 ms, and only if a fixed 400 ms were then left before it gave up.

**Fix.** Both times, and the other nodes' 2 s, shrink in proportion to an earlier deadline. A blob of the builder's fallback length then fits at every deadline from 1 s (derived).

**Not covered.** Blobs above the fallback length that are too short to be streamed can still miss an early deadline. The builder then falls back.

**Test.** `members_hold_a_short_blob_by_any_deadline`.

**Cost.** None at 4 s or more. With an earlier deadline, members begin downloads that a count may overtake.

**Found by.** A tester, on real processes.
