# gateway-46: with slow listings, a decision on a skipped slot got into the ledger

**Showed.** The ledger said that slots 3 to 5 were skipped. After a restart a wrong client announced slot 4 and decided it. With listings of 400 ms it got 200, and a record for good (real).

**Cause.** So that a slow store holds up no put, an announced slot waits only 250 ms for the listing of [gateway-17](gateway-17.md), and then counted as not skipped.

**Fix.** It then reads the records of the next 16 slots instead, until it has written the latest record itself.

**Open.** A slot that is more than 16 before the record which skips it still gets in, and so does one that another gateway's later record skips. To wait for the listing would stop all puts while a store cannot list. A marker that
can be read by name would need one object for each skipped number, and there can be billions. `nor_does_a_slot_in_a_long_run_of_skipped_numbers` shows it, and is marked.

**Test.** `a_skipped_slot_that_the_client_announces_gets_no_record_though_the_store_lists_slowly`.

**Cost.** While listings are slow or fail, the first decisions after a start cost about 32 more reads each.

**Found by.** A tester.
