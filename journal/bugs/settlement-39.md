# settlement-39: with an unlisted contract, an invalid Nitro batch turns valid

**Showed.** A certificate of the new contract was posted while the old one was in use. It was invalid, and was valid once `contract` had been changed beside `earlier = []` (real).

**Cause.** An unlisted contract held back only "invalid", though the gateway cannot know which contract judges a block.

**Fix.** While `earlier` omits a contract that the gateway has served, no batch is called valid, and the poster falls back.

**Test.** `nothing_is_valid_or_stored_while_a_served_contract_is_unlisted`.

**Cost.** Nitro nodes stall until the operator lists that contract, or removes the note of a mistaken one. The error says so. A gateway without that note still believes its configuration, which is [settlement-46](settlement-46.md).

**Rejected.** To hold back only the blocks from before the change is unsafe, since `last_block` may then be set to a later one.

**Since.** [The validator contract](../nitro-validator.md) has replaced the settings and the code of this fix. `tests/nitro` and the case `nitro_pool` guard what they guarded.

**Found by.** A tester, on real processes.
