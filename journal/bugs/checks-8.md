# checks-8: `tests/openapi` passed if the chain interface refused every call

**Showed.** Real. With an expired token all eight operations answered only 401, and 1,199 cases passed. A token lasts 60 s, and
the run had taken 40 s on a busy machine.

**Cause.** The test made one token, and had 401 among the statuses that it expected.

**Fix.** A hook renews the token every 10 s, and 401 is no longer expected.

**Test.** `tests/openapi-notices-refusals`.

**Cost.** None.

**Found by.** The review.
