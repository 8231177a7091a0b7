# gateway-3: an unreadable record was never mended

**Showed.** `slots/N` gave EIO. Two hours later its payload got 503, and `damaged_slots` was 0. An unreadable page of the index turned each
404 into a 503. After a restart, such a record also kept its slot from being entered until the hour had ended (all simulated).

**Cause.** Only segments, evidence and pointers were told apart from a store that is down.

**Fix.** There is one rule, `Archive::insist`: two failed reads, each followed by a probe that works, mean that the object is unreadable. A
record that the gateway has had from the ledger then takes its place, and a page is rebuilt. A new decision may do so only after eight such
attempts in a row, and only if the blob's evidence does not contradict it, as with a record that is damaged.

**Test.** `a_record_on_a_bad_sector_is_mended_as_a_segment_is`, `a_page_of_the_index_on_a_bad_sector_is_rebuilt_as_a_missing_one_is` and
`a_record_that_went_bad_while_its_gateway_was_down_is_mended_but_not_with_a_lie`.

**Cost.** A probe after each failed read of those objects.

**Found by.** The review.
