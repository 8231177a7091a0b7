# gateway-36: where builders took turns, half a blob in each slot shut out the largest payload

**Showed.** Two builders alternated. In each slot one client put 52% of a blob, and another 200 bytes. A put of the largest payload got a 503
after 64 s, and again when it was repeated, although blobs were 53% full (real, scaled down).

**Cause.** The fix of admitted-13. After any payload of over half a blob, the largest yielded to whatever small one was waiting. The 52% one
fitted beside that, was taken, and made the next builder do the same.

**Fix.** The payload in the blob before counts only if it would itself leave no room for the small ones that now wait. If it does count, the large
payloads of senders that are deep in debt yield too, so that sizes which shrink from slot to slot cannot keep the rule in force for ever.

A sender who fitted shrinking large payloads to growing small ones could still pass the largest three times (simulated). So while the large payload whose
turn it is gives way, every other does too, unless its sender has been longer without one ([admitted-13](admitted-13.md)).

**Test.** `nor_by_smaller_large_ones_where_builders_take_turns` and `the_largest_payload_waits_one_slot_at_most_whatever_sizes_others_choose`, on the real
queue. The tester's put is now confirmed after 8 s (real, scaled down).

**Cost.** A large payload may wait a slot although it would fit.

**Now.** [One ration and a simpler queue](../rationing.md) have replaced this fix. The first test is `the_largest_payload_is_not_starved_by_smaller_large_ones_where_builders_take_turns`.

**Found by.** A tester.
