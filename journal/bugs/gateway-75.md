# gateway-75: a whole blob's get starves beside other keys' small gets

**Showed.** Beside five keys with 40 small gets each, all from custodians, a quiet key's get of 33 MB ended in 503 after 60 s. Alone it takes 3 s (real, once).

**Cause.** The link to the custodians was shared equally among reads, whatever their keys.

**Fix.** It is [shared among keys](../rationing.md#the-link-to-the-custodians). In `tools/get-load --whole` that get took 20.3 to 21.2 s in three runs (real), where a sixth of the link allows 16 s.

**Test.** `many_gets_gain_a_key_nothing_on_another_or_on_a_put`.

**Found by.** An independent check.
