# gateway-74: another layer's commitment got 400, which op-node repeats for ever

**Showed.** By reading op-node: it treats all but 200 and 404 as a passing fault.

**Cause.** A generic commitment with another layer byte counted as malformed.

**Fix.** It gets 404, which is true, and the message says why. op-node then stops with an error. Neither status lets it sync those batches, so the guide says to route them to their own layer.

**Test.** `unreporting_node`.

**Cost.** None.

**Found by.** An independent check.
