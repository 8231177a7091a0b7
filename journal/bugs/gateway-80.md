# gateway-80: a put with a wrong digest fails the frame behind it

**Showed.** A payload that was no OP frame got its 400, and the same client's next frame got 503, as out of order (real).

**Cause.** A put counted as possibly a frame until it had passed every check.

**Fix.** That is settled as soon as its body has come.

**Test.** `op_batcher`.

**Found by.** An independent check.
