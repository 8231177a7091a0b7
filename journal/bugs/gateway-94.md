# gateway-94: a paged table in a slot of version 1 split old readers from new ones

**Showed.** In a slot of version 1, a dishonest builder writes a [paged table](../paged-tables.md). A gateway of 4bc85499 finds nothing in it and answers 404, while a new one answered 200.
Old and new signers would sign different roots, so a rollup could fork during the rolling upgrade that version 1 is there for. No release had it.

**Cause.** Only builders heeded the version. A table was read from the blob's bytes alone.

**Fix.** Whatever reads a table must now be given its slot's version, and version 1 has no paged form. That holds for gateways, signers, and the proof checkers in Rust, TypeScript and Python.
Such a blob is no bundle there, so the proof of its table is its first column, as 4bc85499 gives and demands it. A gateway's record keeps only a table that counted, so its format is unchanged.

A checker must thus be given the slot's set with its `version`. Without that field it refuses a paged proof, and takes a paged listing to be empty.

**Test.** `a_paged_table_lists_nothing_in_the_first_version`, `a_paged_table_is_none_in_the_first_version`, and the vectors whose names have "in version 1".

**Found by.** An independent check.
