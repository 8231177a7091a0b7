# gateway-12: unread answers filled the memory

**Showed.** 400 connections asked for a 2 MiB payload and read nothing. The gateway had 849 MiB, and full payloads would have taken 12.5 GiB
(real). 256 gets could also each be reading a full payload.

**Cause.** Each answer was handed whole to its connection, with no bound. Reads were counted, and not weighed.

**Fix.** Answers hold places by their bytes and their key, as uploads do, and go out in small copies from a task. When memory is short, one
that has stalled for 2 s is cut off, or else one of the key that holds most. Reads wait for a budget of 256 MiB.

**Test.** The case `unread_answers`.

**Cost.** A copy of each answer. Of more than 16 full payloads that are being sent at once, one is cut off.

**Found by.** The review.
