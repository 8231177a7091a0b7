# puts-54: a builder that hung kept payloads from its standby for a slot

**Showed.** A builder hung with 64 uploads in progress. Its standby, which has the same key, got the payloads a slot late (real). It came with [the log of puts](../a-log-of-puts.md).

**Cause.** The planner lets an upload go on while the next slot has the same builder, and told builders apart only by their keys.

**Fix.** It compares the address too, as 4bc85499 did.

**Test.** The case `stalling_primary`, which failed without the fix.

**Found by.** The whole test run.
