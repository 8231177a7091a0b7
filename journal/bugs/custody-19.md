# custody-19: a confirmation stayed pending after the clock was put back

**Showed.** A node that was asked while its clock was an hour ahead was still pending five minutes later (simulated).

**Cause.** The confirmation and its download kept the wrong clock's times.

**Fix.** When the archive sees that the clock has stepped back, which it does by the next announcement, it begins the download and its time anew.

**Test.** `a_confirmation_ends_although_the_clock_is_put_back`.

**Cost.** Such a download starts from nothing.

**Found by.** The review of 2bef8d9.
