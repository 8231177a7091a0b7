# proofs-18: after the upgrade, earlier puts had no proof that any checker took

**Showed.** A put that 2bef8d9 confirmed beyond the first 512 KiB of a blob got a proof without the table, which all checkers refused. A gateway also gave that one just after a restart, when a whole proof was seconds away (real).
It came with the fix of [proofs-5](proofs-5.md).

**Cause.** Those archives never had the table's columns. The gateway took "no decision yet" for "too late".

**Fix.** It answers 503 until no decision on that slot can come. `larkspurd verify --place-only` takes a proof without the table, and says only that the blob has those bytes, which is all that such a proof ever showed.

**Test.** `tests/operator_cases/proof_from_the_archive.py`.

**Cost.** A whole proof of such a put cannot be made, since nobody has the columns. The light client, the page and the example have no such option.

**Found by.** A tester.
