# storm-3: a node that was cut off and lacked its row said that it was ready

**Showed.** A node that was partitioned for most of an accepted slot said 200 with no backlog, and an audit then found no row (real).

**Cause.** Only the columns of an accepted slot counted, so that a builder who forges rows could not make every node unready.

**Fix.** A row counts too, from the slot's end, until a repair has proof that the grid is forged: proven cells that make a line which does not pass.
Excusing the row after one failed attempt lost, since the node's own columns count as a sign that its link works, and it may be cut off just after
them.

**Test.** `a_node_that_is_cut_off_from_its_row_is_not_ready`, `a_forged_row_never_makes_a_node_unready`, and the operator case
`ready_without_its_row`.

**Cost.** A node that is slow to get its row, or that proof, is unready until it has it.

**Found by.** The promise check.
