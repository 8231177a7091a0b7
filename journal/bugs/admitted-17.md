# admitted-17: made-up records can crowd the discv5 table

**Showed.** A stranger filled the one bucket of a newcomer's table in which the only well-informed validator belongs. The boot node was no validator, and the newcomer found nobody in 45 s (real).

**Cause.** A node learnt records only from its own table, and discv5 admits any record there that has made a handshake. Its table filter has no state and is not applied to those, so it cannot keep one record for each validator.

**Open.** Half is fixed. While its view stays thin, a node asks its boot nodes for records and uses them whether or not its table has room. But the same stranger can fill the table of a boot node, and one that has not joined the chain
cannot tell a true record from a false one. A boot node that has joined answers from its view, which needs no table. Having it evict records was considered, and not built.

**Test.** `tests/operator_cases/crowded_table.py` for the half that is fixed, and `crowded_boot_table.py`, which is expected to fail.

**Cost.** Four small requests to each boot node after a sweep that leaves the view thin and no larger.

**Found by.** The project's own records.
