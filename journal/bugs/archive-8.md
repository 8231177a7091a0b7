# archive-8: a late `begin-ledger` made a gateway deny batches with receipts

**Showed.** Eight confirmed puts went from 503 to 404 (real).

**Cause.** `begin-ledger` looked only at `blobs/`, and a get looked at no receipt.

**Fix.** It is refused after a put's receipt. A check writes the pointer of each confirmed payload whose record is lost. A 404 also needs the notes' receipts from before the ledger's first slot, or for a generic commitment the archive's receipt.

**Test.** `a_batch_with_a_receipt_is_not_denied_by_a_ledger_that_begins_later`.

**Cost.** One read for each generic 404.

**Found by.** A tester, on real processes.
