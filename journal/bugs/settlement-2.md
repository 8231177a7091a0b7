# settlement-2: a relay gives a root up because a transaction with it is waiting

**Showed.** With mining stopped, a relay sent a root and was restarted. It and a second relay were then told that the slot had a root, and skipped it. A handover took the waiting transaction's nonce, and the root never came (real).

**Cause.** The estimate of gas named no block, so anvil made it on top of the waiting transactions. The relay took any refusal as final.

**Fix.** The estimate is of the latest block. Only a receipt in a final block ends a relay's work on a slot that is "taken".

**Test.** `race`, in `tests/settlement`.

**Found by.** A trial of the relay on an EVM that did not mine.
