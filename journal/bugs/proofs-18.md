# proofs-18: after the upgrade, earlier puts had no proof that any checker took

**Showed.** A put that 2bef8d9 confirmed beyond the first 512 KiB of a blob got a proof without the table, which all checkers refused. A gateway also gave that one just after a restart, when a whole proof was seconds away (real).
It came with the fix of [proofs-5](proofs-5.md).

**Cause.** Those archives never had the table's columns. The gateway took "no decision yet" for "too late".

**Fix.** It answers 503 until no decision on that slot can come. `larkspurd verify` checks all the rest of a proof without the table, and then refuses it as `no_table`, with the words that the blob has those bytes. That is all that such a proof ever showed. An option that made this a success, `--place-only`, has been deleted.

**Test.** `tests/operator_cases/proof_from_the_archive.py`.

**Cost.** A whole proof of such a put cannot be made, since nobody has the columns. So no checker accepts one, which is a case of [the limit on old evidence](archive-14.md).

**Found by.** A tester.
