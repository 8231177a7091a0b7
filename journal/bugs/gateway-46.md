# gateway-46: with slow listings, a decision on a skipped slot got into the ledger

**Showed.** The ledger said that slots 3 to 5 were skipped. After a restart a wrong client announced slot 4 and decided it. With listings of 400 ms it got 200, and a record for good (real).

**Cause.** So that a slow store holds up no put, an announced slot waits only 250 ms for the listing of [gateway-17](gateway-17.md), and then counted as not skipped.

**Fix.** No listing is needed any more. A run of skipped numbers is cut into aligned blocks of 1, 16, 256 and so on, and each block has an object in `skips/` that names the record. A number
lies in eight blocks, which are read by name, and those that have a recent record need no read. The patience and its fallback are gone.

A first fix read the records of the next 16 slots when the listing was slow. That missed longer runs, and a skip that another gateway had recorded.

**Test.** `a_skipped_slot_that_the_client_announces_gets_no_record_though_the_store_lists_slowly`, `a_slot_in_a_long_run_of_skipped_numbers_gets_no_record` and
`a_slot_that_another_gateway_has_just_recorded_as_skipped_gets_no_record`.

**Cost.** As a rule two reads for each new decision, in place of four listings. A record that skips numbers takes up to 240 small writes more, in place of one (derived). An archive of an earlier
version has a record's blocks only once the checks have come round to it, which in the last hour takes 5 to 20 minutes.

**Found by.** A tester.
