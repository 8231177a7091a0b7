# gateway-55: a time limit on gets took all 404s from a chain that decides late

**Showed.** With decisions 180 s late, and a client that does not post to `/chain/v1/finality`, 20 gets in a row of a withheld batch were all 503 (simulated). That halts a rollup. A client
whose word on finality was two minutes old had a 503 too.

**Cause.** The first fix of [gateway-47](gateway-47.md) ended every get with `patience_s`, and each repeat begins anew. Two tests of [gateway-14](gateway-14.md) would have shown it, but their client had been changed to make the new call.

**Fix.** That limit is gone. A get waits for as long as the ledger grows at its usual pace, and a word on finality can only shorten that. Those two tests are as they were.

**Test.** `a_withheld_batch_gets_its_404_where_finality_takes_three_slots_or_more`, `a_withheld_batch_gets_its_404_on_a_chain_that_decides_whole_epochs` and `a_word_on_finality_that_is_minutes_old_costs_no_404`.

**Cost.** A get can outlast `patience_s` again, also with the call, if decisions reach the gateway minutes late or a late chain stops.

**Since.** A 404 now rests on reports of slots, and not on the time. [That entry](../how-far-the-chain-has-got.md#the-old-bugs) names the tests that keep this fixed.

**Found by.** A review of the changed tests.
