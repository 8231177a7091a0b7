# gateway-25: the log hid why a builder refused

**Showed.** One offer timed out, and then the builder answered 401. The log never said that the gateway's key was not in its `gateways`
(real).

**Cause.** Only the first failure of an outage was logged.

**Fix.** Each cause is logged once in an outage, up to 16 of them.

**Test.** The case `unlisted_after_a_timeout`.

**Cost.** None.

**Found by.** The review.
