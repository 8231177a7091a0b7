# puts-21: a Nitro batch above its key's whole quota gets "not now" for ever

**Showed.** Every store of 12 kB under a quota of 10 kB failed with none of the phrases on which Nitro acts (real).

**Cause.** ea28dd13 made that refusal permanent, and the writer took it for a passing one.

**Fix.** It is "too large", and the size that a client is told is within its own quota.

**Rejected.** Shortening the writer's shared limit, by which one key would shorten every other key's batches.

**Test.** `a_quota_shortens_only_its_own_batches` in `crates/nitro/src/writer.rs`.

**Cost.** None.

**Found by.** A tester, on real processes.
