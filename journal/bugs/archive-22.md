# archive-22: one gateway's report of a loss made another drop its receipts

**Showed.** After a restore, the second gateway's confirmed put got 503 with `/health` 200 (real). The fix of [archive-20](archive-20.md) caused it.

**Cause.** The mark said only that the slot was reported, so receipts that the archive had never got back looked given up.

**Fix.** The mark names the receipts.

**Test.** `one_gateways_report_of_a_loss_gives_up_no_others_receipt`.

**Cost.** None.

**Found by.** A tester, on real processes.
