# custody-19: a confirmation stayed pending after the clock was put back

**Showed.** A node that was asked while its clock was an hour ahead was still pending five minutes later (simulated).

**Cause.** The confirmation and its download kept the wrong clock's times.

**Fix.** Both run on [the steady clock](../steady-clock.md). At first the archive began them anew when it saw a step back.

**Test.** `a_confirmation_ends_although_the_clock_is_put_back`.

**Cost.** None.

**Found by.** The review of 2bef8d9.
