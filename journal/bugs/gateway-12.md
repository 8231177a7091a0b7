# gateway-12: unread answers filled the memory

**Showed.** 400 connections asked for a 2 MiB payload and read nothing. The gateway had 849 MiB, and full payloads would have taken 12.5 GiB
(real). 256 gets could also each be reading a full payload.

**Cause.** Each answer was handed whole to its connection, with no bound. Reads were counted, and not weighed.

**Fix.** Answers hold places by their bytes and their key, and go out in small copies from a task. Reads wait for a budget of 256 MiB. When
memory is short, an answer that has stalled for 10 s is cut off, or one of a key that holds more than the newcomer's. Otherwise the newcomer
waits (see gateway-37).

At first the newcomer always displaced another, as uploads do. A tester showed that 48 honest clients then cut each other off for as long as
they retried (real).

**Test.** The case `unread_answers`, and the tests in `listener/answers.rs`.

**Cost.** A copy of each answer. At most 16 full payloads are being sent at once, and one that has waited 30 s for that gets a 503.

**Now.** [One ration and a simpler queue](../rationing.md) have replaced this fix. Its tests are in `listener/answers/tests.rs`.

**Found by.** The review.
