# security-10: a builder with a validator's key said for good that no peer reaches it

**Showed.** Its blobs passed, and after 30 s it warned and set `check_failing{check="reachable"}`, which raises an alert (real).

**Cause.** Such a builder must not answer hellos, and the check counts exchanges of hellos.

**Fix.** For such a builder the check's outcome is "unknown", and says why.

**Test.** `tests/operator_cases/builder_with_a_validators_key.py`.

**Cost.** None.

**Found by.** The review.
