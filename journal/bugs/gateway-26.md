# gateway-26: while the store failed listings, nothing was checked or mended

**Showed.** S3 failed every listing while gets and puts of objects worked, and a segment was deleted. It was never mended, and after custody
its 4 puts were lost. `/health` stayed 200 (real).

**Cause.** Each check began with a listing of the slot's receipts, and dropped its failure, trusting `archive_failing` to show it. Listings
did not count towards that.

**Fix.** A failed listing sets `archive_failing`, and `/health` says 206 until one works again. Meanwhile a check goes by the gateway's own
copy of the receipts. Puts go on, as they are durable. So does the ledger, for the slots that the chain has announced.

**Test.** The case `unlistable_archive`.

**Cost.** None.

**Found by.** A tester.
