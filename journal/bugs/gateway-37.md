# gateway-37: answers that waited for memory held up everybody's gets

**Showed.** Eight keys each asked for a 2 MiB payload on 110 connections, and read nothing. A ninth key's get of 7 bytes waited 60 s and got a 503
(real, scaled down).

**Cause.** The fix of gateway-12. An answer kept its share of the budget for reads while it waited up to 30 s for memory, and that budget is
served in order.

**Fix.** An answer that has to wait drops its bytes and its share. It waits as one of the 1,024 calls, and is read again once it has a place.
The place does not count as stalled during that read.

**Test.** `answers_that_wait_for_memory_keep_no_other_from_being_made` fails if the share is kept. `an_answer_that_is_slow_to_make_again_keeps_its_place`
covers the second read. Both run in virtual time. The tester's small gets now take under 0.1 s (real, scaled down).

**Cost.** When the memory for answers is full, a payload is read twice, or a proof made twice, and again if its place goes to a key that holds less.

**Now.** [One ration and a simpler queue](../rationing.md) have replaced this fix. The tests are `answers_that_wait_for_memory_keep_no_small_one_from_being_made` and `an_answer_that_is_slow_to_make_keeps_its_memory`.

**Found by.** A tester.
