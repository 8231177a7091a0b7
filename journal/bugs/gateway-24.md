# gateway-24: a gateway followed a node's redirect

**Showed.** A node in `gateway.nodes` answered 302, and the gateway sent `GET /admin/anything` to another local port (real).

**Cause.** The client kept reqwest's default.

**Fix.** It follows no redirect, and reports the status. That holds for `put`, `get` and the other commands too.

**Test.** The case `redirected_peer_list`.

**Cost.** A URL that redirects must be replaced by its target.

**Found by.** The review.
