# gateway-64: each refused get cost op-node a socket

**Showed.** 200 answers of 404 left as many sockets open in a client that is written as op-node's is (real).

**Cause.** It does not close the body of a refusal, and ours had one.

**Fix.** Go's default client gets the message in a header, and no body: see [the decision](../order-of-puts.md).

**Test.** The case `op_batcher`.

**Cost.** A Go client that reads the JSON must send an `Accept` header.

**Found by.** An independent check.
