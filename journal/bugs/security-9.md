# security-9: `doctor` could not ask a node that has TLS

**Showed.** With a certificate for `node1.example`, `doctor` said that no node answers, and ended with status 0 while the node's `reachable` check failed (real).

**Cause.** It verified the certificate against the IP address in `http.listen`, and hid the error.

**Fix.** It takes any certificate there. The port is the operator's own, the route is public, and no secret is sent.

**Test.** `tests/operator_cases/doctor_behind_tls.py`.

**Cost.** None.

**Found by.** The review.
