# outside-11: validators do not start on slots over 30 s

**Showed.** With `slot_ms = 31000` and the documented file, a validator and a builder ended with "`gateway.patience_s`: must be from 66 to 160", though neither has a gateway (real, also on bb811bb2).

**Cause.** The range of that setting was checked in every role.

**Fix.** Only a process that has a gateway is held to it. A gateway is still refused, since its operator must raise the batcher's timeout too.

**Test.** `only_a_gateway_needs_a_patience_that_fits_long_slots`.

**Cost.** None.

**Found by.** A tester.
